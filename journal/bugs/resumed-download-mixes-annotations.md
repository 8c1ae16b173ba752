# A resumed download left out rows that passed its filter

- **Found by** a model testing exports over HTTP.
- **Showed** with `.../rows?with=labels&where=...` and `Medoid-Skip: 50`, after ten of the first 50 rows had got another label. Ten rows that had never changed were in neither reply.
- **Cause.** Each request takes a fresh snapshot of the annotation, so the count was of other rows. The Python client names the snapshots, and was right.
- **Fix.** Skipping is refused unless each annotation's snapshot is named.
- **Test.** `test_a_download_is_resumed_only_if_its_rows_cannot_have_changed` in `tests/transfers/test_exporting.py`.
