# The mirror's test depended on time, and another on the tests' order

**Found by** a whole run of CI, in which two tests failed.

**Cause.** `test_it_follows_writes_and_deletes_without_another_scan` requires a single scan. But a mirror rightly scans again once the steward has dropped etcd's history, after 30 s, or if etcd is silent for 3 s while it replays it.
On a busy machine either can happen. We do not know which did, but a pause of 50 s between two refreshes gives the same failure. The same file also left its tables in the process's list of declared ones, where `test_declarations.py` found them if it ran later in that process.

**Fix.** The test holds the history, as a coordinator does, and waits longer for etcd. It then passes with that pause, and still requires one scan. Its tables leave the list at once. The product is unchanged.
