# Release 0.2.0 deleted the files of mended backups

- **Found by** a model testing the operator's tools (`old-release-ruins-backups`).
- **Showed** as a backup that could not be restored, after 0.2.0 had run for a minute on later data and said Healthy.
- **Cause.** Format 3 was only inside files that 0.2.0 never opens.
- **Fix.** The records that point to the roll and to mends are at format 3, so its steward stops at them, by name. The first steward of this release writes the roll again, which covers the mends that exist.
- **Test.** `tests/data/test_purge_lost_files.py`, on the records; only the script runs 0.2.0 itself.
- **Cost.** No way back to 0.2.0 once there is a roll.
