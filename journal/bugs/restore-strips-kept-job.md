# A restored kept job with an outside set gave no assignments

- **Found by** a model that followed the journal's leads.
- **Showed** as exit 2 from `jobs result --assignments` and `--columns` after a restore.
- **Cause.** Backups left the outside rows out, since a purge searched a backup's jobs only under its own collection.
- **Fix.** Backups hold them. The hold's label says which collections they are from, and those collections' purges search them and mend the backup. A released backup is restored without such rows, since no purge has searched them.
- **Wrong at first.** I took only exports for sources, but a set from a collection is copied too. An existing test found its purged row in the backup's files.
- **Test.** tests/data/test_restored_outside_rows.py.
- **Cost.** Such a backup has format 8, and is written only once the upgrade is finished.
