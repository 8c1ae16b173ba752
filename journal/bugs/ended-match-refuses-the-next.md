# A match was refused for the files of one that had ended

- **Found by** a tester (a model).
- **Showed** as exit 2 for the second of two matches, which was answered 15 s later.
- **Cause.** A refusal waited for a new count only after a user's delete. Jobs, merges, expiry and commits free room too.
- **Fix.** Only a count that began after the request can refuse it. The note of deletes is gone.
- **Test.** `tests/data/test_stale_counts.py`. Its earlier test expected a refusal at once, from an old count, unless there had been a delete. The new one is stricter: no old count refuses.
- **Cost.** Each refusal waits for the steward's next count, which takes 2 s on a small cluster. If none comes in 30 s, the answer is status 429, with what the last count said.
