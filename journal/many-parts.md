# An import of thousands of parts at once

[The import of 2B x 768 by 496 machines](where-the-time-goes.md#the-import-failed-and-then-took-19-minutes) left five questions. None of the answers has run on real machines yet.

## The coordinators' memory

Each part's answer brought its 87,000 hashes and their fingerprints, 1 MB, which then waited for one of 16 turns to commit. `bench.importing_wide` had missed that, since its stand-ins sent no IDs.
With them it shows the fault. The write leader needs the hashes to refuse a late write, and a part needs the fingerprints if a purge has come since it was read.

| Option | Why not, or why |
|---|---|
| No IDs, so a part counts as every ID | Each insert beside an import would be refused once. A part that waits for one gives up its stamp, and is then read again from its file's start |
| Keep parts away from the write leader, and count an import's turn as a write of every ID | The least work and the fewest rules. But a late delete that was sent after the turn would then undo a part, which is refused today |
| The node keeps the IDs until it is asked | They would need a timer, and a second way for when they are gone |
| **Fetch the batch's column of hashes in the part's turn** | Chosen. It is the call that seals use, any holder can answer, and all that follows is unchanged |

Parts hold 16M IDs at most, which is about 190 of them. That is more than the 16 turns, or a busy node's slow answer would set the rate. A batch under 2 MB still brings its IDs along.

`python -m bench.importing_wide --nodes 496 --cores 2 --dim 768 --points 2000000000 --partitions 10000 --disk 40 --speed 10` has 25,600 parts, of which 1,600 are under way at once. Each pair ran side by side on a busy box.

| | Seconds | The driver's peak, MB | Its CPU s |
|---|---|---|---|
| Before | 251 | 4,682 | 224 |
| After | 250 | 709 | 223 |
| Before, in an earlier pair | 259 | 3,705 | 200 |
| After, with each part's IDs a second late (`--lag 1`) | 329 | 817 | 258 |

In the earlier pair the stand-ins lacked two calls, which the driver kept repeating. The stand-ins are ten times too fast, so the driver is the limit.
**One coordinator that drives, seals and leads the writes commits 8M rows, or 100 parts, a second.** The machines can give about 4.6M.
Its work did not fall: 9 ms a part, with the seals. The profile is flat. The write leader has 11% of it, the fetch 5%, and most of the rest is calls to nodes and etcd.
The stand-ins use no TLS, so a real driver has less to spare.

## The last files

Each machine reads its four files at once, so no file is left for a fast one to take. On 50 machines, the slowest was busy for 827 of its 912 core-seconds, and the median one for 589.
`pace.py` moved a file only from a node that was eight times slower. The next node then read it from its start, from the slow machine's own web server. By arithmetic that costs the slow machine more than the last fifth of its own reading.

Now, once half of the feeds have ended, the tenth with the most rows left get a second reader. It begins at the last part that was written, which it only compares, and the first to write a part goes on alone.
It gives up after three parts, and a feed is tried ever more seldom. No times are compared, and a wrong guess costs a few parts' reading.

- Only a Parquet file with a time or a tag is entered in the middle. A change was to show by its tags and that one part, [which was not enough](bugs/second-reader-mixes-versions.md).
  A node that takes over after a failure still reads and compares all the earlier parts. Other files get a second reader only if the first has made no part.
- **Wrong guess:** that any late feed should be raced. A test whose commits were slow got a fifth commit for four parts. A feed that waits for room or for its turn is now left alone.

With 50 stand-ins and 200M rows, one run each:

| | Before, s | After, s | Parts read, before and after |
|---|---|---|---|
| All alike | 160 | 160 | 4,480; 4,512 |
| One is 2.5 times slower (`--slower 2.5`) | 341 | 336 | 4,480; 4,529 |

**So it gains little there.** The time after the last two hundredths began fell from about 55 s to 30, but the slow machine is also the home of its tablets, and every epoch waits for its seals.
By estimate, reading is a quarter to two fifths of a machine's work. More would need a slow machine's tablets to be sealed by another of their homes, which was not built.

An outside check then imported random files on four nodes, with a race every 0.15 s, while it killed and paused nodes, readers and coordinators, replaced files, and inserted, deleted and purged rows.
After the fixes for [mixed versions](bugs/second-reader-mixes-versions.md) and [late stalls](bugs/late-stall-is-waited-out.md), which came from reading, each import left a model's rows, or was refused and left none.

## The first minute

The meters of the 496 show where it went: 33 s in which only the deciding node worked, 12 s of opening the files, and 15 s in which each machine read 500 MB to sample 32 MB of IDs.

| Cause | Change | By itself |
|---|---|---|
| Each web server was asked whether a table's log lies above its files, in eight requests, and one server after another | Sixteen at a time | With 496 servers on loopback that answer after 5 ms, the time before the files are opened fell from 33.8 s to 17.4, on a busy box. 9 s of it are CPU time, for 6,000 requests |
| Reading ahead by a quarter of all that had been used, at each row group's narrow column | All that is fetched stays within a quarter more than is used | The IDs of 600,000 rows take 8.5 MB for 38. The whole file takes 229 requests for 226 |

By arithmetic the minute becomes 30 to 35 s. The rest would need the nodes to make those requests, each for its own host.

## The bytes that a machine sent

The meter counts the busiest interface, which is loopback, so it includes the reading of the machine's own files. The clean import by 50 machines, for a median one:

| | GB |
|---|---|
| Six crossings of 6.4 GB: two copies of a batch, two hops, two copies of a segment | 38.2 |
| Its own files, from its own web server | 6.2 |
| Examining them | 0.5 |
| Not explained | 0.6 |
| Measured | 45.5 |

The 496 sent 65.5 GB each. 10.0 went in the run that failed. The other 10 or so most likely came with restarts of the coordinators, after which files are examined again, and read again from their starts.
Only the examining was cheap to remove. A batch's two copies need [another design](import-passes.md#what-is-left).

## Four clients, beside 0.6.0

`python -m bench.importing --gigabytes 1 --importers 4 --nodes 4`, on an idle AMD EPYC, three runs each in turns. The seconds are to a ready snapshot, and the peak is the disks' most over what is left.

| Cores | 0.6.0, s | Now, s | 0.6.0, peak | Now, peak |
|---|---|---|---|---|
| 5 | 12.9, 13.3, 12.2 | 11.4, 11.9, 11.0 | 1.21 | 1.29, 1.45, 1.33 |
| 32 | 11.5, 11.0, 11.0 | 9.0, 9.7, 9.4 | 1.21 to 1.22 | 1.66, 1.38, 1.47 |

So loading is no longer slower, and nothing was changed for it. On two cores of a busy Xeon the two were level: 44.1, 47.2, 44.8 and 54.9 s, against 0.6.0's 39.8, 46.8, 47.4 and 55.1.
**The peak is still higher.** Each importer seals its own rest as it ends, so up to three epochs are on the disks twice, and at 1 GB those are most of the rows.
