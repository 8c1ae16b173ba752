# An import that a restore brought back undid a later purge

- **Found by** the seeded search, in about its fortieth history.
- **How it showed.** An import was open at a backup. One of its IDs was then purged, the catalog was restored, and the import was resumed. The purged row was back.
- **Cause.** A purge gave a backup its bar only while it rewrote that backup's segments. Now that no backup has staged rows, there is mostly nothing to rewrite. And a backup of a collection with no files had no part in the purge's view at all.
- **Fix.** A backup that has an open import is not clear until its mend has the bar, and a hold lists such a collection even if it has no files.
- **Test.** `tests/data/test_purge_restored_imports.py`, and seed 25 of the search.
- **Cost.** One small file and one mend for each such backup and purge.
