# Named shards that restart their IDs, and two models' tables

Fixed as far as the input can tell. `medoid import c emb_*.parquet` kept one shard of many, and exited 0, if each shard counted its IDs from 0.

## Restarted IDs

A shard that restarts and a file that corrects every row have the same bytes: the same IDs, with other vectors and perhaps other texts. A later path must win, so only names can decide.

| option | why, or why not |
|---|---|
| Refuse any named file that loses a quarter of its rows | It breaks `old new`, which is documented |
| Treat all names that differ only in a number as one path | It breaks `v1 v2`, dates, and `file_1 file_2` that overlap by half |
| Only files that are counted from 0, or from a 1 that stands apart, are shards | Built first. `emb1 emb2`, a share such as `emb_7 emb_8`, `train test` and the folders `run1 run2` still lost their rows |
| **Paths that differ only in numbers or splits are one set, unless the number is a version or a time** | Chosen. In a set, a file may not lose over three quarters of its rows, or any to a file that begins with the same 8 IDs |

Both of the last two need a list of spellings. What differs is the price of a spelling that the list lacks. It used to be lost rows, and is now a refusal that names `--as-given`.
So `emb1 emb2`, where the second really does correct the first from its first row on, needs that option, as the pattern `'emb*'` always did.

`books web` or `day1 day2` with restarting IDs cannot be told from ordinary use: they are `old new` under other names, or a daily dump that replaces the last. The import says how many rows were replaced.

## Two models' tables without IDs

Tables with texts are compared by the texts of their first 256 rows, whatever their names, lengths and order. Only a column whose texts all differ counts, so shards that share labels are read.
`model1` is a version by its name, as `v1` is.

Without texts, `resnet50.parquet` beside `resnet101.parquet`, or two tables of different lengths, cannot be told from shards. Take any set of shards, and rotate the vectors of one:
that is both another model's table and a valid shard of other points, byte for byte. Every sign that we weighed is also shown by an ordinary folder:

| sign | the ordinary folder that has it |
|---|---|
| The similarities within both tables agree | Shards with five captions for each picture. It also needs the rows in step, which different lengths rule out |
| The tables' mean vectors are unrelated | A file for each class or language, or any centred data |
| A column of numbers is the same in both | A frame's index, or the times of a video's frames |

No row is lost in this case. Every one is read, and the first line of the output has the count.

The tests are in `tests/readers/test_ids_of_rows.py` and `test_whole_input.py`. The second has an expected failure for each of the two cases that cannot be told.

Closed in 0.7.0. Names no longer decide: the first option above was taken, and the two models' tables get a note ([why](../guessing-only-to-refuse.md)).
