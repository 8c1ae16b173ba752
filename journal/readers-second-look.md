# A second look at the readers: near misses, and their size

A model that had written none of the new rules tried about 130 variations of the known faults, with files from pandas, polars, DuckDB, pyarrow,
`csv` and `json`, and with `http.server`. It then tried to bring the readers under the 3,835 lines that they had in release 0.4.0, and did not succeed.

## A purge that matches nothing

A list that was misspelt, or held `Entry not found`, ended in exit 0. But a purge may be repeated, and it must keep no trace of its IDs.

| option | why, or why not |
|---|---|
| Refuse every purge that matches nothing | A retry after a lost answer would fail |
| Keep a digest of each list | A single ID can be guessed from it |
| Keep each list's length, or 8 bits of its digest | It would protect later purges too. But it is a new record that every restore must carry, and it refuses the repeat of part of a list, or of a purge by 0.4.0 |
| Compare the list's spelling with the rows' IDs | One more guess |
| Purge, and then fail if nothing matched | That purge would count as the first, so a second run would pass |
| **A collection's first purge is no repeat, so each of its lists must name a row** | Chosen. The mark that restores need already says whether there was one, so nothing new is stored |

The client asks with a dry run, which took 1.2 s of a purge's 40 s on a collection of 50 rows. Later purges pay one empty request. On a real cluster that was upgraded,
a purge by 0.4.0 counted as the first. If the dry run cannot reach the rows, the purge goes ahead, since it must be accepted while nodes are away.
The limit is plain: once a collection has been purged, only the list's text can give it away. IDs that are passed in memory or over HTTP are not checked, as their caller gets the count.

## What slipped through

| input | what happened | the rule now |
|---|---|---|
| Shards of 1,000 and 100 rows that both count from 0 | 100 rows were lost, which is under a quarter | A file may lose no row to one that begins with the same 8 IDs |
| Spark's `part-N-UUID` files, or `lang=*/part-0`, named by a shell | Half of the rows were lost | UUIDs and partitions' values do not make another set |
| A batch with `"person-07.note": ...`, or `"note": "person-07 objects"` | It was copied into every row | Nothing is shared whose key or text has a row's ID among its words, unless that ID is a number |
| A batch whose objects have its IDs in another order | Each row got another's fields | Refused |
| A quoted code in a column that is empty for the first MiB, or beside unquoted text and no number | `"1.10"` became 1.1 | Quotes are read where a column's first values are, and any unquoted cell shows that they are meant |
| The same code in a `.npy` or `.json` list of texts | The same | The format's word is taken |
| A file `_b1` without an ending | It was passed over for its first character | Only `_metadata`, `_common_metadata`, `_started_*` and `_committed_*` are |
| Links such as "Page 2", "Go to the next page", or a picture with `alt="Next"` | 60 of 100 rows | They are tried. Unlike a plain "next" they may be dead, as "Learn more" may |
| A `.gz` file that the server unpacks; `Content-Encoding: aws-chunked`; `Retry-After: 0.5` | Refused as bad input | Read |
| Parquet files within cells | Refused as joined, which 0.4.0 did not | 0.4.0's test is back, with one class in place of two |
| An unfinished import by 0.4.0's client | It began again | The options are spelled in the fingerprint as they were. On a real cluster 104,856 of 150,000 rows were resumed |
| Several lists, sent to a coordinator of 0.4.0 | Refused for an unknown field | Sent again as their union, with a warning |

The quarter stays. Refusing every repeat is easier to predict, but the documents promise that a later file wins. The check's 0.3 microseconds a row stay too:
a coordinator passes on 200 MB/s, which is 1.3 microseconds for a row of 64 values, and more for any wider one.

These are left, since nothing in the input tells them from ordinary use:

- `emb1 emb2`, named one by one, with the same IDs. The later path wins, as for `day1 day2`. `emb_0 emb_1` is [now refused](bugs/named-shards-restart-ids.md).
- A short text at the top of a batch that is about one row and does not name it.
- A lone JSON object with an ID and a vector of its own is one row, even if a list in it holds others. That list is named as not stored.
- `version=1.10` in a folder's name, and an unquoted `1.10` in CSV, are numbers.
- Shards whose count is in their folders' names (`shard-0-of-3/a.parquet`) are not counted. This one could be told, and was not built.

Three of these were fixed later: [`emb1 emb2`](bugs/named-shards-restart-ids.md), [`1.10`](bugs/versions-become-one-number.md) and [counted folders](bugs/missing-shard-folder-unnoticed.md).

## The size

The readers had 4,125 lines. The fixes above added about 60, and merging repeated logic (a file's version, its archive, the turn at a filesystem, the first bad row) gave back 30.
There is no dead code to find: the readers' own tests run 98% of 2,903 statements, and the rest are errors, or serve exports and `--id-from-path`, which other tests cover.
The savings below are estimates from reading the code.

| design | lines saved | why not |
|---|---|---|
| Python's `csv` in place of cutting rows for Arrow | 65 | Measured: 1.19 to 1.28 s of CPU against 0.20 to 0.24 s, to cut 50,000 rows of 65 cells. It holds the GIL, and its limit on a cell is one for the whole process |
| Download every remote file whole | 40 | The disk must hold the input |
| Infer JSON's types with CSV's code, from each value's text | 25 | Not built. JSON's quoted dates and its infinities would need exceptions in that code |
| NumPy's own reader of headers, under a lock | 12 | It builds a syntax tree, and a lock cannot keep the caller's threads out |
| Pair metadata by the first way that fits | 8 | With a partner missing, `0a7.npz` would pair with `1b7.parquet` by its number |
| Drop the notes on text that looks like numbers, and on integer vectors | 28 | The first is documented, and the second is the only sign of packed bits |
| Drop the advice to take pandas' index as the IDs | 8 | Tried. It still applies where the index is the row numbers, and a test said so |
| Never read Delta's log | 18 | Naming a table's current files is documented |

All of them together would save about 200 lines of the 320 that are needed. The rest would have to come from promises: folders that mix rows with other files
(`layout.py` and `folders.py`, 540 lines), patterns over HTTP (about 150), or CSV without a header (about 60). That is a decision about the product, and no refactoring.
