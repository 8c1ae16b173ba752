# `--skip-known` keeps a correction that has been withdrawn

- **Found by** a developer of imports (a model), who compared `--skip-known` with a full import.
- **Shows** when a later file is changed or removed so that it no longer corrects a row of a known file. A full import brings the known file's row back.
- **Cause.** The IDs that the old file had are not stored, and writing the known file again would undo deletes, purges and inserts.
- **The attempt** is `experiments/taking-back-corrections.patch`, for a client's import. It adds a write that a seal accepts only in place of a live row that an import of files wrote.
  After a file has changed, the files before it are sent again in that way.

| Case, on a cluster | Outcome |
|---|---|
| The file no longer has the correction | taken back |
| The row was inserted, deleted or purged since | that stands |
| Another import has corrected some other row of the known file | **undone** |
| The file of corrections is removed | **not taken back** |

- **Why it was not kept.** It loses a confirmed write, which is worse than the bug. It also sends all earlier files again whenever one changes.
  Both failures have one cause: neither a row nor a mark says to which input its file belonged, so a removed file looks like another import's file.
- **Next.** Keep that write, but let it name the imports whose rows it may replace. For that, each import must record, under the mark of every file that it corrects, its own number and those rows.
- **Test.** `tests/transfers/test_known_files.py`: `test_a_correction_that_is_withdrawn_is_taken_back`, expected to fail.
- **Since 0.7.0** this is the stated rule: `--skip-known` takes nothing back. `test_a_correction_that_is_withdrawn_stays_until_a_full_import` holds it.
