# An export that was split by a column lost it

- **Found by** a model checking public reports of other tools' bugs (`export-split-loses-column`).
- **Showed** as `lang` null in every row.
- **Cause.** Files with an export's stamp took nothing from their folders, and Arrow hands the stamp on.
- **Fix.** An export records its attributes, and takes from folders those that it has lost. Other folders get a note. For files of 0.3.0 the name
  tells.
- **Test.** `tests/client/test_whole_calls.py`.
- **Cost.** None that was noticed.
