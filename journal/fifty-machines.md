# Fifty machines under the teams' load

## The questions

One box has no network, shares one page cache among its nodes, and loses no machine's power. [The run at full size](where-the-time-goes.md) timed single jobs only. So:

1. With each machine's full share of 4M x 768, which does not fit its memory, how long do small jobs wait under the teams' traffic, and when a machine loses power at its peak?
2. Do as many compute-only cores again make the main job 1.7 times as fast, when the rows must cross a real network? What happens when all of them vanish during a job?
3. Is the value right? No run with full shares has finished its check.
4. Scoring takes these machines 1.8 times its limit. Are their two cores two threads of one core, so that the limit is wrong?

50 workers are the fewest that use the grid with two to spare.
