# A stopped import blocked purges of other rows, and undid some that it let through

- **Found by** testers of the fixes to imports (models).
- **Showed** in two ways. A purge of a later import's rows was refused while any earlier import of files was unfinished, which 0.5.0 had accepted. And the purged rows of an [excerpt](resumed-import-drops-own-corrections.md) came back when the stopped import was resumed.
- **Cause.** An import is kept out only by stored versions, and a purge erases those. The cluster cannot know which IDs a stopped import's files hold, so the check had to guess.
- **Fix.** A purge beside unfinished imports of files commits a *bar*: a blob with a digest of each ID. Their parts and deletes leave those IDs out before any batch is written, and still count them.
  A part's commit compares that no bar has come since. If one has, the part is made again only if a fingerprint matches, so a stream of purges cannot starve it. The steward deletes a bar once those imports have ended.
  Both refusals are gone for imports of files, and so is the search that they needed.
- **Backups.** A backup has the bars. A purge that takes rows out of a backup with such an import adds its bar to the mend.
- **Set aside.** A filter of each import's IDs would take gigabytes. Keeping the purge unfinished until the import ends would keep the IDs themselves, and refuse the 101st purge.
  With 64 bits, a million purged IDs would drop a row from one import of two billion in ten thousand.
- **Wrong step.** The bar's file was first of the kind `blob`, which the search of a backup takes for a job's list.
- **Tests.** `tests/transfers/test_bars.py`, `tests/storage/test_barred.py`, and `test_a_restored_import_is_barred_from_ids_purged_before_and_after_the_backup` in `tests/data/test_restore_remains.py`.
- **Cost.** The digests can confirm a guessed ID for as long as the import, or a backup of it, lasts. At most 4,000,000 IDs can be purged beside one import, and each of its parts carries 16 bytes for each.
  Each part takes one more read of the catalog. An import whose bar is lost cannot be resumed.
- **Left.** An import that a program sends in parts, or that began before the upgrade was finished, has the [old check](purge-forgets-import-order.md). So has one that a client of 0.5.0 began, since it has no plan. A tester (a model) showed that it writes purged IDs again, and loses its corrections to a copy of its file. That has no test yet. A backup that never had the purged rows gets no bar.
