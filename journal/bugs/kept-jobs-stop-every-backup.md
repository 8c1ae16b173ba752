# A few thousand kept jobs stopped every backup

- **Found by** a tester of limits (a model).
- **How it showed.** Beside 4,000 kept jobs, every backup of an idle cluster failed with "the cluster is too slow just now".
- **Cause.** A backup scanned the catalog once for each kept job, and must hold its files within 20 s or so of the moment at which it reads.
- **Fix.** The jobs' files are read 120 jobs at a time. From 500 jobs on, all are read before the backup's moment, and then only those that etcd's history shows to have changed. Two searches that compared every job with every file now make one pass.
- **Test.** `tests/data/test_many_kept_jobs.py`, and `test_kept_jobs` in `tests/data/test_listings.py`.
- **Cost.** Such a backup writes two marks and replays the history twice. If the catalog is full, or that history is gone, it reads all jobs again within its deadline.
