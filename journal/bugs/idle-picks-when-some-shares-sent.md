# With a target, picks stayed idle if only some shares sent all their candidates

- **Found by** a model testing the fixes to subsets (`idle-picks-when-some-shares-sent`).
- **Showed** as 18 rows uncovered beside 168 idle picks, when the candidates were about as many as one task takes.
- **Cause.** A share that had sent its candidates left them out of the rows kept for the root. But the root takes what was sent only if every share sent all.
- **Fix.** Every share keeps all its candidates.
- **Test.** `test_an_ample_k_covers_a_target_if_only_some_shares_send_all_their_candidates` in `tests/tree/test_idle_picks.py`.
- **Cost.** A second copy of candidates that one task could hold.
