# A team was refused for good far below its quota

- **Found by** models testing faults (`quota-burst-refused`) and recorded histories (`failed-writes-use-up-quota`).
- **Showed** as 413 at 28 of 40 collections, and as 413 for an empty collection whose one insert was retried during an outage.
- **Cause.** Claims that the steward had counted already, or that never took effect, were added to its count, and the sum gave a final refusal.
- **Fix.** 413 rests on the steward's count alone. If only claims are in the way, the request waits up to 30 s for the next count, and then gets 429.
- **Test.** `tests/data/test_meant.py`.
- **Cost.** A request at the edge of a quota waits a few seconds for its answer.
- **Tried.** Nothing that failed.
- **Tests that rested on it.** Two cases of `test_quotas.py` were refused only by such claims: cancelled jobs keep no list, and dropped collections
  had room left. The first now keeps its lists, and the second first uses up the rest of its quota. `test_at_once.py` stores nothing, and expects the 429.

## A count from before a delete

- **Showed** once, on a box at a load of several hundred: 413 for a team that had dropped all its collections seconds before. The steward had not counted since.
  On an idle box the same happened for two seconds, to anyone who followed the refusal's own advice.
- **Fix.** Every request that deletes something writes one key before it answers. A refusal reads that key, and waits for the next count if the last began before it.
- **Not chosen.** Waiting for a fresh count before every refusal, which would hold a team's refused bodies in memory for up to 20 s each. And a key for each team:
  an admin deletes for others, and one team's delete raises the others' quotas too.
- **Test.** `tests/data/test_stale_counts.py`.
