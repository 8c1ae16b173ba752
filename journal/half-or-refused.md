# A least gain's list keeps half of greedy, or is refused

## The problem

Ten hubs were planted among 3M random rows of 64 numbers. Each covered 14 deviations more than an ordinary row, and the least gain lay just under the weakest.
The list had one of them, or 0.10 of greedy's value, and no warning. The search for hubs is sized for rows that gain 1.8 times an ordinary pick, which is enough for k picks.
[Seven earlier fixes](bugs/min-gain-list-short-of-greedy.md) each made the search better, and that entry shows why no bounded search can be enough. So the job now checks its list, and refuses if it cannot.

`cut_short` had the same root. Past 2^29 numbers in the snapshot it rested on a bound that nearly always holds, so a filtered job of 12,000 rows said "Raise k" when the best row left gained 8 of 400.

## What can be proved

Let S be the list, v its gain, T greedy's list and G the least gain. Then f(T) is at most v plus what each row of T would add to S.

- If no more than v is left to earn, S has half of any optimum.
- If T has twice the value, its rows add up to v. Race each candidate to a level that it draws between 0 and v / 64. A row that would add r is then found with a chance of 64 r / v, so about 64 of T's rows are found.
  A race that adds at most 8 picks is therefore the last. Otherwise the levels are halved, and it runs again with new lots.
- If no candidate adds G, S is *complete*. **Wrong guess:** we took that for a proof of half. It is none, as one weak pick can leave any number of hubs just short.
  Greedy's own list jumps in the same way when ties fall otherwise. What is proved is half of greedy's value for a least gain of 2 G.
  A pick that gains clearly more than those hubs would be greedy's choice too, so the harm comes from weak picks. A short list therefore gives those up before the race, and keeps the better outcome.
  `test_a_weak_pick_does_not_keep_out_many_that_are_each_a_little_better` has the case. A list that is worth over 64 least gains keeps its weak picks; we have no instance on which that costs half.

A list with all k picks is not raced, and nor is one whose empty places could add at most 4% at the least gain each. It is as good as the list for a number of picks, which a refusal would only tell the user to ask for.
Greedy's list is a head of its k picks, so the plain job's promise carries over. At first only full lists passed, and one weak pick could get a large job refused.

At first any better outcome was taken. That changed lists for a fraction of a percent, against the rule that the plain job's picks stay unless another list is clearly better. Now it takes 2%, as for relisting.

With given points we first count only what the picks add, since the given points' value would let nearly every such job pass unchecked. But that race is dear, as v is small and much is left.
So past the limit the job falls back on its whole value, of which the promise speaks. To refuse would have struck every job with given points and over some 600,000 rows.

## Where the check goes

| option | verdict |
|---|---|
| In each root's relisting | Not built. There are four such paths, and those of large jobs have only a sample of the rows |
| In the last task of the scoring | Not built. It could refuse, but a row that it found would need a fourth round to be scored |
| Every partition races its own candidates, while it scores | Not built. It would scale with the cluster, but only for levels that a broadcast sample can rule out. A candidate near the level needs every row. This is the next step if large jobs are refused in practice |
| **A stage of one task, between the thinning and the scoring that follows it** | Built. Every route passes there, and the scoring is needed anyway. It hands one small table on, as a sweep's reducers do, so it counts in the scoring's round |

The race is the one that `cut_short` had, with these changes.

- It drops a candidate by the better of two forms of Chernoff's bound. The form with square roots needs half as many rows for a candidate that has gained nothing.
- The 4,096 rows with most left to earn are summed first, if they have over twice as much as the others. One heavy row used to widen the bound for all.
- Rows with nothing left to earn are left out, and the first 256 MB of rows are held.
- The work is granted in proportion to the candidates seen, plus a thirty-second. So a job that is far past the limit is refused after a small part of it.
- A task read the whole snapshot for a filter's few rows. If those are under an eighth of a large snapshot, the stage `sift` now sets them aside.

## `cut_short`

It is true only for a row that was seen to gain enough. That removed the five sums for each group, their rounding, the scoring tasks' checks against rows to avoid, the rule on bordering rows, and a second path for small jobs.
A list that is too dear to check used to be called cut. To say nothing would hide most real cuts of very large jobs, so the result now has `cut_unchecked`, with a warning that claims no missing row.
`test_nor_is_it_taken_for_cut`, which was expected to fail, checks that.

## Measured

**The first design failed on real data.** It raced every candidate to the least gain, or to v / k if that was more, with a doubt of exp(-30). On 350,000 phrases by MiniLM, a list of 100 picks was still racing when we stopped it, after over three minutes of CPU.
Under `cosine` most rows have much left to earn, so the bound is wide, and a candidate met most of the rows. By that count, jobs would have been refused from under a million rows on. With lots and exp(-20), that race takes 44 s.

`python -m experiments.completing`, one run each on a busy box. The root summed exact gains for only a few candidates, as in a much larger job. *Text* is 350,000 phrases by MiniLM, of 384 numbers.
*Images* are the 70,000 of Fashion-MNIST, as centred pixels, and were not used for tuning. No job was refused, and no race found 2% more value.

| data | job | picks of k | CPU s: race, whole job | share of the limit |
|---|---|---|---|---|
| text | `cosine` | 100 of 5,000 | 44, 98 | 0.06 |
| | `cosine` | 6 of 5,000 | 73, 218 | 0.19 |
| | `coverage` at 0.7 | 89 of 2,000 | 127, 230 | 0.15 |
| | `coverage`, `auto` | 102 of 2,000 | none, 47 | a bound held |
| | `rbf`, `auto` | 87 of 5,000 | 44, 88 | 0.06 |
| | lognormal weights | 100 of 5,000 | 97, 148 | 0.14 |
| | 1,000 given points | 97 of 2,000 | 201, 301 | 0.23 |
| | the same | 2,202 of 10,000 | 63, 226 | 0.07 |
| | five groups | 231 of 5,000 | 47, 95 | 0.07 |
| | a target | 100 of 5,000 | 21, 47 | 0.03 |
| images | `rbf`, `auto` | 28 of 500 | 11, 26 | 0.02 |
| | `coverage` at 0.7 | 6 of 100 | 5, 21 | 0.002 |
| | 1,000 given points | 25 of 500 | 32, 65 | 0.03 |
| | `cosine` | 2 of 50 | 281, 291 | 0.52 |

So the race can cost as much as the rest of the job, or twice as much. If its work grows as the rows do, such text is refused from 2M to 6M rows on. We ran no real data of that size.

The last row showed a fault. Both picks were weak, so both were given up, and very many rows then needed exact gains, at the price of pairs that have no pick yet. A somewhat larger job would have been refused.
A race that is too dear without the weak picks now runs again with them.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### Completing a list

A list that the least gain has thinned goes through the stage `complete` before it is scored. If no bound vouches for it, one task races every candidate.
The candidates meet the rows in random order, a piece at a time. One that lags far behind the least gain is dropped. By Chernoff's bound, a piece drops a good candidate with a chance under exp(-20).
The rows with the most weight are summed first, so that they do not widen that bound. Greedy then adds the candidates that are left, by their exact gains.

It takes many rows to double the value of a long list, so there each candidate is raced only to a level that it draws by lot, up to a 64th of the value. A row that would add so much is always found, and one with half of that half of the time.
If the rows that are added stand for over an eighth of the value, all candidates race again at half the levels. The work then grows about as the number of rows, and does not depend on k.
A short list, worth up to 64 least gains, has no such lots. It first gives up its picks that gain under 1.5 of them, since one that was taken out of turn can leave many others just short. If that makes the race too dear, they stay. The new list is taken if it has 2% more value.

The task reads the partitions from storage. If few rows of a large snapshot are eligible, the stage `sift` has set them aside for it. The search for the row that shows `cut_short` is the same race.
