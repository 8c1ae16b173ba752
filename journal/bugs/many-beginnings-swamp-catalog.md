# Many imports or jobs that began at once were refused

- **Found by** an existing test, on a busy machine.
- **Showed** as 503 for 87 of 120 beginnings, on two overloaded cores. Once that was fixed, as 503 for 109 and 140 of 400 jobs, in two of three runs on three such cores.
- **Cause.** For imports, by reading: each beginning rewrites the collection, and makes all the others read and try again.
  For jobs, every refusal was a call to etcd that timed out: a coordinator made over a hundred at once, and retried each after a second.
- **Fix.** A coordinator lets one beginning of a collection run at a time, and four of a team's submissions on one snapshot. The test then passed three times beside four busy loops.
- **Test.** `test_unfinished_imports_and_jobs` in `tests/operations/test_at_once.py` shows it only under load. The test after it counts the submissions.
- **Cost.** A submission that is held up, as by a seal, makes the team's fifth on that snapshot wait. [Bursts of other requests](bursts-swamp-catalog.md) can still get 503.
