# A paused machine that has a coordinator and etcd's leader

With 24 machines under load, the slowest small job took 2.1 s. It took 2.6 s while a node's machine was paused, and 6.8 s while one with a coordinator and an etcd member was.

`python -m experiments.paused_machine` pauses each such machine twice, under six teams' jobs of about 0.7 s. The slowest jobs were always those that the paused coordinator had just accepted, and they were slowest when its etcd member was the leader.
The others elect a leader in 1 to 2 s. The new leader then gives every lease its 2 s again, and one more, and only after those were the jobs adopted.

| Option | Verdict |
|---|---|
| Adopt when the coordinator leaves a ping unanswered | A busy one would lose its jobs, and overload the next ([sharing-a-box.md](sharing-a-box.md#busy-is-not-dead)) |
| A shorter election | Every starved member would cause one |
| The lease's thread writes a heartbeat | Seven more writes a second, for ever |
| **Adopt when another process of its machine is silent too** | Chosen. A busy event loop silences one process, and a paused machine all |

That process is one of the machine's nodes or, if it has none, the etcd member on its host. A node of another machine must answer meanwhile, or the adopter may be the one that is cut off.
A job is taken this way only once. A wrong verdict costs time and nothing else, as two coordinators may drive one job.

| The slowest job on a named snapshot in each pause, seconds | Before | After |
|---|---|---|
| the member was a follower | 4.2, 2.7 | 2.6, 2.5, 3.4 |
| it was the leader | 7.1, 4.9, 2.7, 6.2 | 3.9, 4.2, 4.9 |

One run each, on 4 cores of a busy box, and on machines that have nodes. What is left is the election, and the 1.5 s after which a client leaves a silent coordinator.
