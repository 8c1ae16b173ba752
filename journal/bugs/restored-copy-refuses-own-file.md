# After a restore, a copy refused the file that its rows came from

- **Found by** reading the code (a lead with no script).
- **Showed** in a test: `--id-from-path` needed `--replace` for a file that had replaced another before the copied snapshot.
- **Cause.** Revisions told whether a claim came after the snapshot, and a restore writes all claims after all snapshots.
- **Fix.** A snapshot notes how many imports had begun, and their claims count as earlier.
- **Test.** `tests/client/test_restored_copies.py`.
- **Cost.** None. A restored snapshot that 0.3.0 made has no such count, so its copy still asks for `--replace` there.
