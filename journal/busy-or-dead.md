# Telling a busy node from a dead one

## The problem

With 800 machines on four cores, a seal never ended, and the steward copied batches of which no copy was missing. Every remedy for a slow peer added load:

- A call that was silent for 0.4 s got a ping, on a new connection with its own handshake. With 800 long calls that is up to 1,600 pings a second.
- After 1.5 s more, all the peer's calls were cancelled, however much work they held. The ping was cancelled too, so its handshake was wasted, and a wrong verdict never taught anything.
- A call that ran out of its own time marked a peer as down that was answering pings.
- An inventory queued behind seals, and two late holders made a last copy.

On some networks a first packet also waits for seconds, which alone exceeded the patience.

## Options

| Option | Verdict |
|---|---|
| A longer patience for all | A paused machine would cost every job that much more |
| Asking the kernel whether the peer acknowledges packets | A paused process's kernel does |
| **Patience by what is at stake, and by what is known** | Chosen |

| Case | Now |
|---|---|
| A first contact | The call has 1.5 s before a ping, and the ping 4 s. A coordinator keeps its connections, so a job's driver notices a pause as soon as before |
| A call that has run long | It is pinged after a quarter of its age, and survives silence of half, up to 10 s. The peer still counts as down for new work |
| Many silent peers | 250 pings a second, the longest overdue first |
| A ping that is given up | It stays open until it is 30 s old. Its answer takes the verdict back, and lengthens the patience |
| Four peers have answered pings late within 20 s | The patience is 15 s, and each call gets four times its limit. Counting silent peers instead would fire when a rack is cut off |
| Two machines silent in a survey | The new ones are pinged again before anything is repaired |

The cost is that a node which has never called a paused peer waits 5.5 s for it, and not 1.9, unless a spare attempt wins first.

## Measured

These were built together, and have tests but no figures of their own. The seal that showed the problem still failed with the first of them, on a read's own deadline: 800 machines on four cores is too harsh a model.
The script no longer seals, so what they gain is a question for real machines.
