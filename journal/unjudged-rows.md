# Saved verdicts know which rows they judged

**The problem.** After `dedup --save-as unique`, 100 more rows were imported. `select --with unique --where kept` counted 100 of 200 rows and exited 0, because a row with no entry has nulls.
An old `match` let new leaks through in the same way, and a replaced row kept the verdict on its former vector.

## What says that a row was judged

| Option | Verdict |
|---|---|
| The row has an entry | Wrong for `match`, which saves only the rows that pass, and blind to replaced rows |
| Each entry stores its row's checksum | It would need an entry for every row of a `match`: 2B entries for a few thousand leaks |
| The annotation stores its job's epoch | Chosen. Every version of a row already has its epoch, so this costs three fields in one record |

A version was judged if it is live both at the reading job's epoch and at the judged one. For a later snapshot that only means that it is old enough, which no merge can blur.
We first forgot the other direction: an *earlier* snapshot has rows that were deleted before the `dedup` ran. Merges may have dropped the versions that would show that, so the
check uses the first epoch from the judged one on that a snapshot still keeps, or the head. That can only count too many rows.

The nodes count from the segments' keys, and the coordinator remembers the number. If the epochs are equal, nobody is asked.

## When to refuse

Refusing every job with `--with` would have broken the manual's own recipe, `--with january --given-where kept`, whose point is that rows have come since. So:

- A job is refused only if it names one of the annotation's columns.
- The conditions that every passing row must meet in the parent's own columns narrow the count, so `kept and month = 'january'` runs.
- The picks of a `select` may always be given or avoided. The filter must only ask that `kept` be true. "Was picked" stays true of any later row, where "is a leak" does not.

For the way out we weighed a column `NAME.judged`, which a filter could name. It would have shown up in every export, and a user who has added entries for the new rows by hand would have had to write a
condition that means nothing. `--allow-unjudged` follows the other `--allow` options.

## What it does not cover

Most of this was closed later: see [one rule](what-has-changed.md).

Rows that the job's own filter left out are not counted, since `dedup --where F` and then `--where kept` is ordinary use. An annotation that 0.6.0 saved has no epoch, and nothing stored tells it once the job has expired. A file of verdicts that is imported is plain data. A dropped row whose representative has since been deleted was judged, and is not counted.
