# Many imports that began at once were refused

- **Found by** an existing test, on a busy machine.
- **Showed** as 503 for 87 of 120 beginnings, on two overloaded cores.
- **Cause.** By reading: each beginning rewrites the collection, and makes all the others read and try again.
- **Fix.** A coordinator lets one beginning of a collection run at a time.
- **Test.** `test_unfinished_imports_and_jobs` in `tests/operations/test_at_once.py`, which showed it once, under that load.
- **Cost.** None that was noticed.
