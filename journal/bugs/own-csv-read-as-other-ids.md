# A result's CSV imported with other IDs

- **Found by** a model checking public reports of other tools' bugs, and a model testing the clients (`own-csv-read-as-other-ids`,
  `csv-out-imports-other-ids`).
- **Showed** as IDs with a `'` in front.
- **Cause.** Only lists of IDs were unescaped.
- **Fix.** The CSV reader knows a result by its columns, and unescapes its cells and names. What medoid quoted stays text, so the ID `"7"` does. An
  empty text still reads back as null.
- **Test.** `tests/readers/test_kept.py`.
- **Cost.** None that was noticed.
