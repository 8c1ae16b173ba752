# A copy of a stopped import's file undid the corrections that had already landed

- **Found by** a tester of transfers (a model). Release 0.5.0 has it too.
- **Showed** when a folder's import stopped after its small file of corrections had landed, its first file was imported alone, and the folder was finished.
- **Cause.** An [excerpt](resumed-import-drops-own-corrections.md) writes over the stopped import's rows, and a resumed run sent no part twice.
- **Fix.** Each part of an excerpt leaves a mark on the imports that it is from. When one of those is resumed, it *repeats* its parts from before that mark, with receipts of their own.
  A repeated row counts only in place of an excerpt's row that nothing has changed since.
- **Set aside.** The excerpt could spare the corrections. But a user who has removed a bad file of corrections, and then abandons the stopped import, would keep them in place of confirmed rows.
- **Tests.** `test_corrections_that_had_landed_take_effect_again_after_a_copy_of_their_file` in `tests/transfers/test_overlapping_runs.py`; `test_a_repeat_counts_only_in_place_of_an_excerpts_row` in `tests/storage/test_versions.py`.
- **Cost.** After an excerpt, the resumed import writes all its earlier parts once more.
- **Left.** An import that runs to its end beside an excerpt repeats nothing, so there the later one may win.
