# A late request left a sealer's lock behind, and an import waited for 900 s

- **Found by** the fault test of late requests, in a full run of the suite.
- **How it showed.** The test ran out of time while it replayed its jobs. That misled us for a moment: the history was six times as long as usual, because one `finish` had hung until its client's socket timed out, and the other users had worked on meanwhile.
- **Cause.** A coordinator's request for a collection's lock arrived again after it had released it. The lock then had a live lease and no holder. Only that coordinator's next seal of the collection cleared it.
  In 0.6.0 whoever waited for the lock mostly had batches waiting, which that coordinator soon tried to seal too. A commit needs the lock with no batch waiting, and so does a purge. We did not see the lock itself: the import ended in 0.16 s once its retry reached the struck coordinator, and the new test stalls in the same way.
- **Fix.** Every 2 s a coordinator releases the locks in its name that it does not hold. Fencing the request by a revision would not cover one whose sender got an error, and so never released anything. The same sweep covers a release that failed.
- **Test.** `tests/data/test_stray_locks.py`.
- **Cost.** One read for each coordinator every 2 s.
