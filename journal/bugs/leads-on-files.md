# Leads on files and imports

They came from the list of known bugs, with no script. Tests are in `tests/readers/test_kept.py`, `test_listing.py` and `test_rare_inputs.py`, and in `tests/client/test_importers.py`.
The rows from NumPy's times on came from a model that tested the earlier fixes to files.

| lead | outcome |
|---|---|
| Appended Parquet files are read in part | Fixed: [appended-parquet-read-in-part](appended-parquet-read-in-part.md) |
| An Arrow stream that is cut between batches | Refused, by its missing end mark, [unless it has just one batch](arrow-stream-cut-between-batches.md); with a test |
| An `.npy` that is rewritten during its import | A local file's size and time are checked after each batch; with a test. [So are remote ones](remote-file-replaced-midway.md) |
| A byte order mark inside joined lists | Removed; with a test |
| An `.npz` skips its checksum on Python 3.12 | The header is now read past, not sought past. Column-major arrays still seek. The test makes 3.11 seek as 3.12 does |
| `--out` is renamed without a sync | It is synced; with a test |
| A failing importer abandons an import that it shares | It now does so only if the import has no rows; with a test |
| Two coordinators' dates decide which import is earlier | The imports' numbers do; with a test |
| Rows of a withdrawn file stay without a word | They still stay, as after `abandon`, and the import that closes the earlier one says so; with a test |
| Streamed assignments have no end mark | Harmless by reading: the last HTTP chunk is the mark, and a reply without chunks or a length is now refused; with a test in `tests/client/test_transport.py` |
| Two models' tables are joined | Unchanged. With one width and column name, and different points, nothing tells them apart; equal row counts get a note |
| An ID column in an array becomes a dimension | Unchanged. Files are refused; an array that is passed in Python is taken as given, with a warning |
| A partly misspelled `--exclude` passes | Unchanged. A list may name rows that are gone, and stderr says how many matched |
| An `--exclude` that removes every row gives an empty success | Fixed: [exclude-everything](exclude-everything.md) |
| A copied collection has no `--id-from-path` claims | Fixed: [copy-has-no-claims](copy-has-no-claims.md) |
| NumPy's times of mixed units turned the year 1500 into 2084 | NumPy had cast all to nanoseconds. The cast is now checked, microseconds are tried next, and else the column is refused; with a test |
| `inf` made a column of a result's JSONL text | In a result, `"inf"` and `"-inf"` among floats are floats; with a test. A column of nothing else cannot be told from text, and stays text |
| Reading `inf` as a column's name took a first row `0,1,inf,nan` for a header | Only after a name such as `id` is it one; with a test |
| A link with `+` in a page's script was passed over | It is listed; with a test |
| Links such as `a.parquet?download=true` may be passed over by a pattern | Fixed: [pattern-skips-links-with-queries](pattern-skips-links-with-queries.md) |
| A CSV shard of only empty rows was called damaged | Its rows are bad rows, and keep their numbers. Without a header they had been dropped, and a file that began with 200 of them was read as empty; with tests |
| Abandoning an import's ID without its tag returned 200, and ended nothing | It is 404 while an import of that number is unfinished; with a test in `tests/client/test_replacing.py`. A repeat still succeeds |
| A numbered CSV shard that ends in a blank line is refused | Only [if it has one column](blank-line-ends-shard.md), or if the line has delimiters. Other blank lines are no rows; with a test |
| A tab after a closing quote was refused | Read again, as a space is; with a test |
| `tar://**` missed members under `./` | The folder `.` is entered. Beside other members they had been left out silently; with a test |
| An `.npy` on a server that answers 400 for what it lacks was refused | Any lasting 4xx means absent, if a made-up name gets one too; with a test |
| A list whose one column is `imageId` was refused if an ID came twice | Camel case counts as named like IDs; with a test |
| One date as an attribute of all rows was refused | It is repeated, as a number or text is; with a test |
| A Parquet list that is only a frame's index, such as 5, 6, 7, was read as empty | The file has no rows, for pandas too, and only its metadata tells of them. It is refused; with a test |
| A sound array of 800 x 2,048 whose rows' means vary much is refused as transposed | Unchanged: a transposed one has the same values. The refusal names `--vector-column '*'`, which reads it |
