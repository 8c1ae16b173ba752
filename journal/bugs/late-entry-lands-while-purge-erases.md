# A late entry that arrived during a purge's erasing outlived the purge

- **Found by** a tester of the fixes to the order of writes (a model).
- **Showed** as an annotation that served a purged ID after the purge was done. Release 0.7.0 erased that entry.
- **Cause.** Two fixes did not fit together. Entries that land after a purge's delete are spared, but earlier requests were shut out only when the steward came.
- **Fix.** A purge passes the write leader of each annotation that it reaches before its delete is committed. The steward still does so too, for annotations that are linked later. Refusing every write that is older than an unfinished purge was dropped on paper: such a write has no place in line, so a stream of purges would starve a slow one.
- **Test.** `test_nor_does_one_that_arrives_before_the_steward`, in `tests/data/test_late_drops.py`.
- **Cost.** A purge's start lists the collections, and makes one transaction for each of those annotations. It waits for any write to them that has been told to ask anew.
