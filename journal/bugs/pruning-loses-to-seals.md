# A pruning could lose to the seals again and again

- **Found by** a model reading the code, as a lead. It has no script.
- **Shows** in the policy: where the tombstones are in a small segment, a pruning took every small segment, and a seal folds the newest each time.
  A merge that outlasts the time between two seals was then thrown away, until later writes had made the tombstones' segment large.
- **Cause.** `to_merge` chose between none of the small segments and all of them.
- **Fix.** It takes the fewest that free enough. A seal folds a segment over 32 KiB only once half as much has been written after it.
- **Test.** `tests/data/test_policies.py`.
- **Cost.** None. Tombstones under 32 KiB can still lose, but each seal that wins makes their segment larger.
