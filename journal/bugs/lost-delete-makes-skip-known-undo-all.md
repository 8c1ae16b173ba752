# A lost delete made `--skip-known` read every file again

- **Found by** a tester of the fixes (a model).
- **Showed** as 10 of 10 corrections undone, and purged rows back, although no wanted row was lost.
- **Cause.** The fix of [skip-known-passes-file-after-lost-insert](skip-known-passes-file-after-lost-insert.md) forgot all files for any lost write.
- **Fix.** A lost delete forgets none. A lost insert forgets only the imports that wrote the rows which go with it.
- **Test.** `test_a_lost_write_leaves_the_other_files_known` in `tests/data/test_loss_consequences.py`.
- **Cost.** If the row that goes was itself a correction, its file stays known, and the row must be inserted again.
