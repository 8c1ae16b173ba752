# A purge let an earlier import write a later import's row again

- **Found by** the developer of [the order of imports](overlapping-runs-lose-corrections.md) (a model), by reading, and shown by a tester of those fixes (a model).
- **Showed** as a purged ID that is live again once a stopped import is resumed. After a plain delete it stays away.
- **Cause.** The earlier import is outranked only by the later one's stored version, which the purge erases. The [check of a purge](purge-forgets-import-order.md) knew only the order within one import.
- **Fix.** That check now covers the order between imports of files. It refuses, and names the import to finish or abandon. Rows of inserts and of older imports are purged as before.
- **Set aside.** A trace of the version would keep the purged ID, and the cluster cannot know which IDs a stopped client's files hold.
- **Test.** `tests/transfers/test_overlapping_runs.py`: `test_a_purge_does_not_let_an_earlier_import_write_a_later_ones_row`.
- **It led to** refusals of purges that shared no ID with the stopped import, and [was replaced](purge-refused-beside-stopped-import.md).
