# Downsampling

## The problem

Keep 1 to 50% of 2B rows in three rounds, and close 0.9 of the gap from random to greedy on real embeddings, and 0.5 on any data. All figures of the gap below are for 1, 10, 30 and 50% kept, from one run each.

## First trials: each region picks

Greedy ran to the end in each region, and one threshold on the gains left k. On 150,000 MiniLM rows:

| Regions | Rows in greedy | | With swaps, given the neighbours' picks | CPU s |
|---|---|---|---|---|
| 128 | own | .77 .74 .67 .74 | .80 .79 .70 .78 | 2 |
| 128 | own and visitors | .69 .79 .76 .83 | .82 .82 .78 .89 | 20 |
| 18 | own | .78 .80 .75 .80 | .83 .84 .77 .83 | 6 |
| 18 | own and visitors | .76 .85 .81 .87 | .86 .86 .86 .90 | 76 |

The guess was that the regions miss too many neighbours. It was mostly wrong. With 400 regions, one search on all their edges closes .94 .97 .97. The loss came from deciding apart.

## The design: regions find edges, and districts pick

A region's size is bounded by its pairs, but a search on edges costs only their number. So the second round sends edges to *districts* of many regions, which run the native greedy and swaps that `select` has.

- **Regions are numbered by recursive halving,** so that a run of them lies together. Its gain alone was not measured.
- **Edges at every scale.** A row has its 10 nearest, then its nearest among the first fifth of greedy's picks, and so on. That is about 18 edges for each arrival. Nearest neighbours alone would not show a tight cluster that one pick serves all of it.
- **A visitor's edges go to every district that it visits,** and it is a candidate there too. A site that a district does not see counts as kept if its own region's greedy would keep it.
- **Exactly k.** Districts report their gains in 256 levels, and the plan gives each its count. Swaps keep the count. `rank` and `pick` each pull the edges and run greedy, since handing the graph on would be a fourth round. That costs a sixth of the job.
- **Each region keeps a row,** so every row has a representative. Hence the limit of one row in 1,000.
- **The vectors travel twice,** for the exact cosines. An exact cosine on every edge would double the edges' bytes, and a row might have no edge to a kept row.

## What was tried

Region size, on 300,000 x 64 in one district, at 1 and 30%. Larger is better, so regions have 2^21 numbers, within 4,096 and 32,768 rows, or √n rows if that is more:

| Rows a region | The corpus | Noise | CPU s at 30% |
|---|---|---|---|
| **32,768** | .98 1.01 | .60 1.02 | 29 |
| 16,384 | .96 .99 | .48 .90 | 20 |
| 4,096 | .89 .90 | .29 .66 | 11 |

Borders, on 200,000 MiniLM rows in 400 regions and about 100 districts, at 1, 10 and 30%. Each variant is a line or two of `picking.py`:

| | |
|---|---|
| **As built** | .91 .89 .84 |
| Sites out of sight never count as kept | .80 .76 .77 |
| They count from two levels lower | .92 .89 .85 |
| Visitors are no candidates, and count by their own region's greedy too | .93 .87 .81 |
| Visitors weigh 0.7, or 1.2 | .91 .88 .79, or .91 .89 .83 |
| The visitors' picks are swapped first | .91 .89 .85 |

Visitors skip the scales that have over 30 hubs for each kept row. At 1% that took `link` on a million rows from 93 to about 50 CPU s, for .982 against .979 on the text. Skipping from 8 cost .065 at 10%.
Seven nearest in place of ten cost .006 at 1%, and saved little. A wrong guess blamed the probes' exact pass for `assign`'s 14 s a million rows. Measuring only the four that the codes find gained nothing: by count of pairs, the time is in the rows' own search.

## Where it stands

docs/downsample.md has the main figures. These sets played no part in the choices above. In one district, with 100,000 x 64 unless said:

| | |
|---|---|
| Fashion-MNIST's pixels, 70,000 | 1.01 1.01 1.01 1.01 |
| Duplicates | 1.00 1.00 1.00 1.00 |
| Boilerplate | 1.01 1.03 1.03 1.02, and .96 .99 1.00 1.00 with a district for each task |
| HeavyCloud | 1.00 1.02 1.02 1.02, and 1.00 .98 1.00 1.00 likewise |
| Cloud | 1.00 1.02 1.03 1.03 |
| Sheets | 1.02 1.09 1.05 1.03 |
| Folded | .96 1.07 1.08 1.06 |

At 1.5M x 64 there are 8 districts, and the yardstick was `select`, which is itself short of greedy. At 1 and 10% the corpus closed .93 and 1.05 of that gap, and noise .74 and 1.09.

**Expect both targets to be missed at full size.** There a district has only about four regions, as in the table of borders. Noise should fall below 0.5 once regions number about a hundred: 73 of them gave .29 at 1%.

Seconds to keep 30% of rows of 64 numbers, on three nodes and three cores, over three runs:

| Rows | in process | Python | command | HTTP |
|---|---|---|---|---|
| 10,000 | 0.20 to 0.35 | 0.43 to 0.59 | 1.1 to 1.3 | 0.44 to 0.57 |
| 300,000 | 19 to 22 | 17 to 18 | 19 | 18 to 20 |

For a million of 4M x 64 rows, `link` takes 84 CPU s, `rank` 25, `pick` 31 and `assign` 14. Four fifths of `link` are the int8 search, at 0.43 ns a pair.

**Ten minutes for 2B x 768 on 6,400 cores is unlikely, and was not run.** A row meets about 310,000 others, which is 7 minutes at 4.4 ns a pair. Besides, 24 TB of vectors and 6 TB of edges travel.

## The classifier

On long-tailed Fashion-MNIST the subset trains better classifiers than a random one at 1% (by 7 to 8 points) and at 10% (by 3 to 5). At 30% it gains 1 to 2, and at 50% nothing. Those pools have 15,000 rows, and so one region.

## A second attempt at the borders

The data were 80,000 MiniLM rows in 160 regions and about 40 districts, and 60,000 x 64 of noise in 120 and about 30. That is harsher than the table of borders. The figures are for 1, 10 and 30% kept, from one run each.

| | MiniLM | Noise |
|---|---|---|
| Before | .907 .855 .796 | .208 .340 .270 |
| Eight guesses at the sites out of sight, 2 levels apart | .910 .864 .808 | .228 .396 .315 |
| **The same, 4 levels apart** | .914 .868 .816 | .256 .435 .317 |
| That, in a third as many districts | .924 .890 .842 | .225 .440 .331 |
| As before, with 8 visits and half as many districts | .928 .891 .852 | .251 .411 .337 |
| With 16 visits and a quarter as many | .946 .922 .888 | .269 .509 .463 |
| One district | .941 .947 .940 | .256 .566 .546 |

A site out of sight had counted as surely kept or surely not, by its own region's level, which is a poor guide. A row now starts from its mean loss over eight guesses. That costs 32 bytes a row, and changes nothing in one district.
It also gained on the corpus (.655 to .696 at 30%, in 60 regions) and on boilerplate, and lost on no set. More visits were not taken: they multiply the time, the disk and a district's memory.

These were tried on the same edges, without swaps:

| | MiniLM | Noise |
|---|---|---|
| Before | .902 .841 .776 | .206 .330 .262 |
| Every edge counts both ways | .904 .841 .777 | .206 .329 .260 |
| Sites out of sight are demand too | .905 .849 .773 | .217 .378 .249 |
| They are candidates as well | .820 .759 .684 | .146 .195 .161 |
| A fourth round: each district hears the others' picks, and picks again | .905 .858 .817 | .230 .361 .301 |
| Districts pick in 2, 4 or 37 turns, a round each (10 and 30%) | .875 .833, .890 .858, .902 .876 | |

**Wrong guess:** that one more round would mend the borders. Even a round for each district misses 0.9. Only a search that sees the edges together reaches it.

So districts should be larger. Keeping a row's edges only up to its second likely pick, and beyond that only those to two more and to ever better hubs, left 12 to 24 of its 42 to 64, and one district lost at most .003 on the text and .023 on noise.
That allows districts three times as large, which the first table puts at .01 to .03 on the text. It was not built, since it does not reach the target either.

**Both targets are still missed.** On noise at 1% even one district closes only a quarter of the gap, and four times the visits hardly help. Greedy's lead there is the luck of single pairs, which lie in all regions.

## A third attempt: no row is ever wholly unserved

A row with no edge to a pick counts as a full loss, though some kept row always lies fairly near. So greedy overrates far edges. We capped each row's first loss at a quantile of the true losses under as many random picks, which a job could only estimate.
The data were 16,000 x 64 in 64 regions and several districts. The figures are for 1, 10 and 30% kept, from one run each.

| Cap | Noise | The corpus |
|---|---|---|
| **None** | .269 .505 .393 | .840 .793 .673 |
| The 99th percentile | .273 .515 .384 | .841 .795 .672 |
| The 90th | .284 .531 .394 | .855 .795 .614 |
| The median | .303 .512 .274 | .872 .755 .447 |

It gains at most .034, reaches no target that was missed, and loses where many rows are kept. It was not built.
