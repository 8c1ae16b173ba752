# A download that was cut regularly never ended

- **Found by** a run with cut connections, in which 38 downloads ended as `Unavailable`.
- **Cause.** Each try began at the first row, so none got further than the cuts allowed.
- **Fix.** The client says in `Medoid-Skip` how many rows it has, and the coordinator leaves those out, reading no partition that lies within them.
  It is a header, which a coordinator of 0.3.0 ignores. Only a reply that repeats it is taken to have skipped.
- **Test.** `tests/client/test_downloads.py`.
- **Cost.** None. A try must still bring one batch, of at most 16 MiB, and assignments are computed again for each try.
