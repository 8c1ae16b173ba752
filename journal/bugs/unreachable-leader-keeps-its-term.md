# A write leader that nobody could call kept its term (closed)

- **Found by** a tester (a model), on a simulated cluster that cut the leader from each kind of process in turn.
- **Showed** with two coordinators. The leader was cut off from the users and from the other, but reached etcd and the nodes. Every write of its collections got 503 for as long as the cut lasted, 40 s in the run. With a third coordinator the longest wait was 3.5 s. Nothing was lost.
- **Cause.** A term lives by its leader's lease, and a leader resigned only if it reached no nodes. The timer that the lease replaced had covered this case.
- **Fix.** A leader that has had no user's request for 10 s asks the other coordinators to call it back, and resigns if none can. An upload counts as a request for as long as it lasts, so a slow one keeps the term.
- **Not chosen.** Resigning whenever it is idle, or letting the other seize an idle term. Either starves a slow upload between sparse writes, which the lease was brought in to end.
- **Tests.** `tests/data/test_unreachable_leader.py`.
