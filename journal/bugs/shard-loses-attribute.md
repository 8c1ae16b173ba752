# A column was null for a whole shard

- **Found by** a model checking public reports of other tools' bugs, and a model testing the clients (`shard-loses-attribute`, `csv-na-file-null`).
- **Showed** as filters that missed a shard whose text was all `NA`.
- **Cause.** A column was read only from files that gave it a type of their own.
- **Fix.** A reader also says how it can give a column that it cannot type. Every file with values must give them, or is refused by file and column.
  Long integers in one file beside fractions in another are text, as in one file.
- **Test.** `tests/readers/test_kept.py`.
- **Cost.** None that was noticed.
