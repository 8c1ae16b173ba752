# A backup that had lost a file left the cluster healthy

- **Found by** a model reproducing the list of known bugs (`broken-backup-is-healthy`).
- **Showed** as exit 0 from `status`, clean metrics and `whole: yes`, before a restore that failed.
- **Cause.** Such files were left out of every count, and `whole` was written once.
- **Fix.** They are counted, and are a problem until the backup is released. `catalog list` asks the nodes. Files that an unsure restore keeps just in case are not counted.
- **Test.** `tests/operations/test_backups.py`, the end of the second, which had asserted the note.
- **Cost.** `catalog list` and `catalog backup` read every hold and ask every node.
