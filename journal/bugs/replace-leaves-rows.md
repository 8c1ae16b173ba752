# `--replace` left rows of the old file

- **Found by** a model listing the promises (H13 in [promises-settled.md](../promises-settled.md)). It has no script.
- **Showed** as rows of the old file in a snapshot, after a file of 500 rows had replaced one of 2,000. They also stayed where the new file had a
  bad row, under an empty file, and under a mended file that was shorter.
- **Cause.** An import only wrote rows. `--replace` lifted the refusal to reuse IDs, and deleted nothing.
- **Fix.** A claim records its file's rows. A beginning tells the importer how many the replaced files had, and before it finishes it deletes the IDs
  that it has not written. Where no count was recorded (by 0.3.0, or for over 10,000 files), it finds them in a partial snapshot.
- **Test.** `tests/client/test_replacing.py`. `test_a_resumed_import_does_not_take_back_ids_that_another_file_has_taken` had expected an old row
  in a skipped row's place, and now expects none.
- **Cost.** Without a count, the whole collection is downloaded. A client of 0.3.0 still deletes nothing. A coordinator of 0.3.0 takes a claim with
  a count for other content, so it refuses the same file without `--replace`.
