# Leads on files and imports

They came from the list of known bugs, with no script. Tests are in `tests/client/readers/test_kept.py` and `test_listing.py`, where one is named.

| lead | outcome |
|---|---|
| Appended Parquet files are read in part | Fixed: [appended-parquet-read-in-part](appended-parquet-read-in-part.md) |
| An Arrow stream that is cut between batches | Refused, by its missing end mark; with a test |
| An `.npy` that is rewritten during its import | A local file's size and time are checked after each batch; with a test. Remote files are not |
| A byte order mark inside joined lists | Removed; with a test |
| An `.npz` skips its checksum on Python 3.12 | The header is now read past, not sought past. Column-major arrays still seek. No test, as the suite runs on 3.11 |
| `--out` is renamed without a sync | It is synced; no test |
| A failing importer abandons an import that it shares | It now does so only if the import has no rows; no test |
| Two coordinators' dates decide which import is earlier | The imports' numbers do; no test of its own |
| Rows of a withdrawn file stay without a word | They still stay, as after `abandon`, and the import that closes the earlier one says so |
| Streamed assignments have no end mark | Harmless by reading: the last HTTP chunk is the mark, and a reply without chunks or a length is now refused |
| Two models' tables are joined | Unchanged. With one width and column name, and different points, nothing tells them apart; equal row counts get a note |
| An ID column in an array becomes a dimension | Unchanged. Files are refused; an array that is passed in Python is taken as given, with a warning |
| A partly misspelled `--exclude` passes | Unchanged. A list may name rows that are gone, and stderr says how many matched |
| An `--exclude` that removes every row gives an empty success | Fixed: [exclude-everything](exclude-everything.md) |
| A copied collection has no `--id-from-path` claims | Fixed: [copy-has-no-claims](copy-has-no-claims.md) |
