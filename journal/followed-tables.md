# Followed tables and known files

Release 0.7.0 knew a table by guesses: a Delta ID that may change, a Lance file's name that may repeat or vanish, and options that answered several doubts at once. And `--skip-known` fell back to reading everything whenever a record was missing, or to doing nothing at all. Eighteen scripts showed lost rows, stale rows or refusals.

## Which table it is

| Option | Outcome |
|---|---|
| The place alone | A staging table that is written anew each week would lose its earlier rows. |
| The table's ID | Lance has none, and `CREATE OR REPLACE` changes Delta's. |
| The place, the column of IDs, and the recorded version in today's history | Chosen. It is exact for as long as that version is there. |
| Then the ID, and for Lance the share of its rows | Chosen. The commit compares those rows anyway. |

The first sketch used the count of replaced rows that the commit had already. That includes other writers' rows, so a table of corrections could pass for its predecessor and delete that one's rows. The nodes now count only the rows of the table's own turns.

We meant to delete the sign from a file's name. It stays, since nothing else notices a Lance table that has been moved and cleaned. It can only raise a doubt.

Two first imports could share a key by their place. But if the table is written anew between them, one would delete the other's rows. So the one that has not seen the other is refused.

## An import with nothing to read

Treating a file as unknown beside an unfinished import had been tried, and undid corrections. Looking at the unfinished imports' plans misses one that is still examining its files. So every run commits, and says what it has passed over. A run with nothing to read never joins an earlier one, whose turn may be before the import that it has to outrank.

Hourly runs beside one stopped import would have kept 168 lists of all files in a week. A list now goes once a later one covers it.

## Purged rows

One bar for each purge, released when a version has none of its IDs, was simpler. But a table that deletes one of two purged IDs and later uses it again would lose that row. So parts report which barred IDs they met, and each commit merges all earlier bars into one.

An addition reads only new files, so it releases nothing. Nor does an import that was overtaken, one that skips bad rows, or one with a part that met over 32,768 barred IDs or had no other row. These keep a row out for longer, and never let one in.

## Withdrawn corrections

Taking a correction back had failed before: see [that attempt](bugs/skip-known-keeps-withdrawn-correction.md). A flag on each file that corrects others would refuse every change of a growing file of corrections. A digest of the corrected IDs was our second try, and an existing random test showed a false refusal: a new earlier file makes more of an unchanged file's rows corrections. So there are two digests, and either one clears the file.

They come from the sample that the rule against repeated IDs takes. That sample now also has every ID of the smallest files, up to 16,384 rows, since a file of corrections is usually small. An exact comparison of large files would be quadratic in today's memory.

## The random histories

`tests/search/following.py` changes a real table, imports it by either reader, stops and delays imports, and writes and purges beside them. On 0.7.0, three of six seeds failed. On the new code, about 80 seeds found three faults:

- `--replace` heeded the bars of a table that had long been replaced in its place, and so kept out its successor's rows. Now only the followed table's bars count.
- A stopped first import could land after `--replace` had given the place to a third table, which kept the key that the import had seen. The plan now names that table's version too.
- An import that has been overtaken lifts no bar, so a purged ID that the table drops and uses again stays out for longer. That is left, and the model allows it.
