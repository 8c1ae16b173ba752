# Files that were written during a restore passed for another catalog's

- **Found by** a model testing the operator's tools (`abandoned-stand-in-ruins-backup`, `stand-in-files-escape-purge`).
- **Showed** as a second lost catalog in `status`. Abandoning it ruined the latest backup; leaving it kept purged rows on every node.
- **Cause.** The steward merged segments during a restore, under the empty catalog's name. Only etcd knew whose they were.
- **Fix.** Nothing merges or seals during a restore. The roll and each backup name the stand-ins, a restore takes them over, and `status` and `abandon` count them with their catalog. For rolls of 0.3.0 the holds tell. Where nothing tells, a purge names the other catalog and exits 3.
- **Test.** `tests/data/test_restore_no_location.py`: the stand-in, with a roll of either release; `test_purge_lost_files.py`: what a purge names.
- **Cost.** In a restored cluster no purge is done while an unrelated lost catalog has rows on the nodes.
