# Requests to stores went one by one after an earlier listing

- **Found by** CI, where the barrier of `test_the_servers_are_asked_about_tables_side_by_side` broke once.
- **Cause.** `listing.side_by_side` marked its pool's threads in a `threading.local`, so that nested calls go in turn, and never took the mark off: the thread was to end with the pool.
  In the simulator all threads are fibers of the main one, which so kept the mark for every later test of that worker. The product had the same fault where no thread can be started,
  since the pool then works in the caller's thread. It cost time only, as the same requests were made.
- **Reproduced** with the same failure by running `tests/transfers/test_logged_tables.py` and then that test in one process. The mark stayed on from the second test on.
- **A wrong guess** was a cached "no table here" for a URL whose port was used again. By reading: `WebFileSystem` is made anew for each path that is given, and does not remember what it failed to find.
- **Fix.** The mark is a context variable, which each fiber has to itself, and it is reset after each request. The source has no other `threading.local`. The test that failed is unchanged.
- **Tests.** Two in `tests/readers/test_many_servers.py`, one with fibers and one where no thread starts. Both failed before.
