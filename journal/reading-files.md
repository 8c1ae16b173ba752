# Reading users' files

An import needs its schema and row count before the first batch: the count sets the partitions, and the ID type cannot
change later. It must also cut the same batches when run again, so that it can resume.

## Survey, then read

Parquet and array files state their shape in a header. CSV and JSON do not, and there were two choices.

- Infer from the first block, as Arrow's readers do. One pass, but the ID `007` in row 400,000 would become 7 or stop the
  import halfway.
- Read everything twice. At 2,000,000 rows the first pass takes 6.0 of 16.6 s for wide CSV, 2.8 of 13.3 s for one-cell
  CSV, and 11.3 of 27.4 s for JSON Lines.

The second was chosen: those who need speed have Parquet or `.npy`, which read 25 to 90 times as many rows a second as
JSON. Arrow parses CSV, with every cell as text. JSON goes through msgspec a line at a time, since a bad line must be one
bad row and an integer past 64 bits must stay exact. Python's writer emits `NaN`, which msgspec rejects; such a line is
parsed again by the standard library, so that the error can name the row's ID.

Batches are cut to an exact number of rows, so their borders do not depend on row groups or on Arrow's block sizes. From
100,000 to 2,000,000 rows the peak memory of the process rose by 34 to 47 MiB for binary formats and JSON, and by 129 to
191 MiB for CSV.

## What varied files and tests found

The samples were saved again in about 150 ways: other separators, line ends, number and date spellings, title rows.

| found | now |
|---|---|
| Dates such as `31/01/2024` stay text, and `day >= '2024-01-15'` then compared them as text and passed wrong rows | The filter refuses, naming the value. Guessing day or month first would be worse. |
| With a title line of empty cells, an unnamed column was taken as the vector and the real header as a bad row | Unnamed columns are never the vector, and the error says that the first line must be the header. |
| `(1.5)`, an accountant's negative, looked like a one-cell vector | Round brackets need a comma. |
| Dropping a header's repeats also dropped the ID `id` from a one-column list of IDs | Repeats are dropped only in files of vectors. |
| pandas' unnamed index became an attribute | It is left out. |

Two more came from reading the code against those cases. "Semicolons mean decimal commas" would read `1.250` or `1,250`
a thousand times too small in one locale or the other; now a cell such as `0,25` must show the decimal mark, and the
ambiguous form stays text. And IDs that a spreadsheet has rounded to `1.23457E+18` would silently replace each other, so
they are refused.

A row of totals is still read as a point: nothing tells it from one.

## Pairing shards

Pairing by sorted order is the usual way and fails silently: `img_emb_10` sorts before `img_emb_2`, and shards have equal
row counts. Files pair by name, else by shard number, and any file without a partner is refused. The one exception is
spare metadata when the user picked vector files by name.
