# Nobody read the roll of a disk that joined after a restore

- **Found by** a model reading the manual and the journal.
- **Showed** as a cluster that was healthy with purged rows, after a restore by 0.4.0 had done without the disk that knew of the purge.
- **Cause.** Release 0.5.0 dropped the code that made such a purge again, and collected the roll as garbage.
- **Fix.** While a restore's gap is on record, the steward reads each roll before it collects garbage. One from inside the gap has `status` name the collections that it says were purged.
- **Test.** `tests/data/test_restore_no_location.py`: `test_a_late_disk_that_knows_of_a_purge_has_its_collection_named`.
- **Cost.** A collection is named even if its owner has asked again since the restore. Nothing says that the lists were the same.
