# The picks before they are scored

Scoring is 40% of the main job's CPU time on one box, and half of its seconds on 50 machines. A user who only wants the IDs waited for it.

## When they are final

The root sends its finalists to be scored. If there is one, and the last task has no ground to refuse the job, the plan names the root's outputs as the stage's `final_picks`.
On the corpus there was one finalist for every k from 10 to 10,000. A job with a target had two.

Scoring can refuse a job for a default `gamma` or `threshold` that does not suit the rows, for an `exclude` list that names no row, and for an extreme gamma. Such jobs give no picks early:
an `exclude` list that is misspelt would otherwise hand out just the rows that it was meant to keep out.

We missed one ground, which a tester found: with weights or a target, a job is refused if its picks score 0. Those jobs now wait too.

## How they travel

| Option | Verdict |
|---|---|
| In the root's report | Every job would pay, and every route would need it |
| Stored as a file of the job | Three synced copies for every job, and one more kind of file for a purge to find |
| The coordinator pulls the root's output | 77 MB of vectors for the main job, through its event loop |
| **On demand, the node that holds the output sends its IDs** | Chosen. A job that nobody asks pays nothing |

Any coordinator asks the driver. Nothing is stored, since a coordinator that adopts the job comes to the same picks. If the holder is down, the call waits until the output is made again or the job ends.

The job's record is read again after the IDs have come, and the reply is guarded like any download. So a job that a purge or a cancel has ended gives none, even while its driver does not know yet.

## Open

A release with another algorithm could adopt a job that has given its picks, and end it with others. Beside 0.6.0 no picks are early, for that reason. The next release must either leave such jobs to this one, or refuse them as it does those that store verdicts.
