# What a filter means

`score >= 0.7` dropped every float32 0.7, without a word. The manual even said so, in one line. The rule since then: a condition
passes what DuckDB passes on the user's file, or is refused. DuckDB is what curators try their filters in, and it can be a test's oracle.

On 10,000 generated conditions in the first release's syntax, over a table of awkward values
(`tests/rows/test_filters_against_duckdb.py`, DuckDB 2.0.1):

| | as DuckDB | other rows | refused |
|---|---|---|---|
| 05bc88b | 8,764 | 1,217 | 19 |
| now | 8,753 | 0 | 1,247 |

The generator aims at edges, so the refusals say nothing about ordinary use. Another 150,000 conditions, with casts, found no difference.

## float32, when every float is stored as float64

| option | why not |
|---|---|
| A stored type `float32` | An earlier coordinator or client cannot decode such a schema, so listing collections breaks during an upgrade. The same rows would get another digest. And it says nothing about data that is already stored |
| Store the float64 nearest to the float32's shortest spelling | Changes weights and returned columns. `score = 0.699999988079071` would stop matching |
| Guess from the values: all fit float32, so it was float32 | Wrong for a float64 column of widened values. Judged by partition, the answer would depend on the partitions |
| **Keep the type that was written beside the stored type** | Chosen |

The record is `Schema.origins`. Earlier code ignores the field, and drops it if it rewrites the schema. That only turns answers into refusals.
It is left out of the digest, so two snapshots with one digest may answer one filter differently. A stored result is found by collection and epoch too, so
none is reused wrongly. One window stays open: what a coordinator of 05bc88b writes during an upgrade does not change a recorded origin.

Without an origin, a condition is run twice: as stored, and with each look-alike of a literal replaced by that literal. It is refused if a row's answer differs.
Whole numbers are no look-alikes, or a float64 column of Unix times would be refused at random: 1700000128 is the float32 of 1700000100.
So an old float32 column of integers above 2^24 compares as float64.

The same test, "would the other reading change a row?", serves times in text, accents, and values that lost digits. A refusal by type alone would have
broken `day >= '2024-03-01'` on every JSON import, where it is right. Each refusal needed a way through that DuckDB also takes, hence the few casts.

Cost for 2.5M rows, in CPU time on a busy machine: 3.7 ms for a float32 column (2.9 before). Text against a date has to be parsed:
150 ms for 116 distinct days (94 before), and 1.6 s if nearly every value differs. A timestamp column, or `::varchar`, avoids that.

## What the generator found that reading had not

- Arrow's cast from decimal to float64 misses the nearest float: for 1,327 of the 10,000 values 0.00 to 99.99 as `decimal(10, 2)`. So `price <= 0.35` lost
  rows. Decimals now go through text.
- DuckDB decides a whole `in` or `between` in one type: one `1e0` in the list turns every comparison into float64.
- It drops the zone of `'10:00+01:00'` against a column without zones, and the time of day against a date. Following it there would be silently
  wrong too, so both are refused.
- Nudging a rounded value up and down was meant to find every tie. It missed `= 9007199254740993`, which equals none of the three floats.

## NaN stays null

DuckDB ranks a NaN from a file above every number, so `score > 0.5` passes it; from a data frame it reads null. The first release promised null,
and nobody wants rows whose score failed among the best. Refusing was weighed: it would stop `score > 0.5` on any column with one NaN, and the only way through
would be a function that the language lacks. So this is a rule of import, and the one known case where a file gives other rows than in DuckDB.

## Options

- A repeated option is found by running click's own parser once more and counting, for every command at once. Declaring each option `multiple` would have had to be remembered for each new one.
- msgspec keeps the last of two equal JSON keys. Decoding objects again with keys that are equal only to themselves finds them and skips the long lists:
  10M IDs take 0.47 s in place of 0.38, and 15 MB of JSON rows 0.12 s in place of 0.06.
- `score` still takes `--seed` and the like, as scripts pass `select`'s options on. It says that they change nothing.
- Permissions that are not needed (`--partial`, `--allow-unmatched-exclude`), and `--recompute` where nothing is cached, are honoured by doing nothing.
