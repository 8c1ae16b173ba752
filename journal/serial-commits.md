# The serial order of commits

An import's commit must leave what the import would have left if it had run whole in its turn. Six bugs of 0.7.0 were short cuts past that rule.
None of the options below was timed: they were weighed by what they would store, and by what could go wrong.

## A copied winner must not count as changed

A patch copies the versions that beat the stage, so that they come last again. The copy has the commit's epoch.

| Option | Why it lost, or won |
|---|---|
| Compare checksums with the judged snapshot | Merges drop the judged version, so the answer would depend on when they ran. |
| Give the copy its old epoch | Epochs would no longer rise within an ID. Pruning, recounts and purges all rest on that. |
| Pack the old epoch into `$origin` | No new column, but a copy of an import's row needs a flag, and the only free one makes 0.7.0 take the row for an insert. |
| A sparse column among the values | A reader of keys alone would not fetch it, and would silently get the old behaviour. |
| **An optional key, `$written`** | Every reader of keys has it. It takes 4 bytes a version, and only in segments with a copy. |

## An overtaken import of a table

The first thought was to refuse it, which is trivially serial. But 0.7.0 lets it succeed, and in the usual case it changes nothing, so users would gain nothing from an error.

The second was to delete every older row under a staged ID. That loses rows: the later import may have been an addition (`--skip-known`), which writes only the new files.
So the rows of the table's own turns always stay. For a row from elsewhere, an addition cannot tell whether the table still has its ID. The table's record therefore notes the last turn that wrote
every row. If that is later, the staged rows that beat nothing later are ended. If not, and there is any such row, the import is refused.

Tombstones are written for absent IDs too, since a still earlier import may be unfinished.

## Skipped rows

A marker in the stage was the obvious way, as a staged delete that the patch undoes. It failed on paper: a table may have a bad row and its sound retry under one ID, and the marker would kill the sound one.
Every run reads all bad rows again anyway, since parts hold none of them. So the run that finishes knows them all, and hands their IDs to the commit. Nothing is stored.

The script for this bug passed once while the client crashed with exit 1, as it asks only that no row is deleted. The project's test asserts the rows.

## Repeated IDs

Checking all IDs before the import would take 16 GB for two billion rows, or sixty passes. The stage's seals meet every pair anyway. Equal rows may repeat, so they count different checksums, and not repeats.
Whether that matters is said by the run that finishes, not by the plan, so a refused import's files can be run again with `--as-given`.
