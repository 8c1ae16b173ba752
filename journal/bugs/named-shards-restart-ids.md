# Named shards that restart their IDs, and two models' tables

Fixed as far as the input can tell. `medoid import c emb_*.parquet` kept one shard of many, and exited 0, if each shard counted its IDs from 0.

## Restarted IDs

A shard that restarts and a file that corrects every row have the same bytes: the same IDs, with other vectors and perhaps other texts. A later path must win, so only names can decide.

| option | why, or why not |
|---|---|
| Refuse any named file that loses a quarter of its rows | It breaks `old new`, which is documented |
| Treat all names that differ only in a number as one path | It breaks `v1 v2`, `day1 day2`, dates, and `file_1 file_2` that overlap by half |
| A list of words for versions, or more words for shards | No user can predict it |
| **Files that are counted from 0, or from a 1 that stands apart, may not begin with the same 8 IDs** | Chosen. Any other overlap among them is still a correction |

The cost is that `0.parquet 1.parquet`, where the second corrects the first from its first row on, now needs `--as-given`, as the pattern `'*.parquet'` already did.
Shards named `emb1 emb2`, or a share such as `emb_7 emb_8`, still replace each other, and the import says how many rows did.

## Two models' tables without IDs

Tables with texts are now compared by the texts of their first 256 rows, whatever their names, lengths and order. Only a column whose texts all differ counts, so shards that share labels are read.
`model1` is a version by its name, as `v1` is.

Without texts, `resnet50.parquet` beside `resnet101.parquet`, or two tables of different lengths, cannot be told from shards. Take any set of shards, and rotate the vectors of one:
that is both another model's table and a valid shard of other points. Comparing the similarities within each table does not help. It needs the rows in step, which different lengths
rule out, and ordinary shards with five captions for each picture have the same pattern too. Nothing is lost in this case: every row is read, and the first line of the output has the count.
