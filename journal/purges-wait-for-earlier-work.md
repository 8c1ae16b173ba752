# A purge waits for earlier work

## The problem

A purge searched each place once. Work that had begun before it could write the IDs afterwards, and each such case had got a rule of its own.
Two were still open: a match whose upload came after the search, and an annotation's import that wrote a purged `representative`.
Reading found two more. A purge could be done while an export of a retired snapshot still had its files. And a running job could quote, in its reason for a refusal, a list that it had read before the purge changed it.

## The rule

A purge stays `erasing` until all earlier work that can write its IDs has ended, and then searches again. Files, snapshots and backups are erased meanwhile, and the old files leave the disks,
since garbage collection does not look at a purge's state. `purge/earlier_work.py` lists the work. The flag `may_have_saved`, which made a purge forget the annotations that it had searched, is gone.

Jobs are listed *before* each search. The first draft took them from the same stock as their files. But the stock reads files first, so a job that stored its last piece and ended in between would be neither waited for nor searched.
Exports are listed *after* it, since it is the purge that retires their snapshots.

## Options

| Option | Why it won or lost |
|---|---|
| Refuse every earlier job that lacks a piece | It refuses matches that never had the ID. |
| Wait for every earlier job and export of the collection | It is the simplest, but an hour's `dedup` or export of a snapshot without the rows would hold the purge for nothing. |
| Wait for imports of annotations too | This was the plan, and a prototype did it in 13 lines. But any team may annotate any collection, so a stranger's stopped import would hold a takedown for days. The purge would have had to abandon idle imports after some time, and their entries would name the ID until then. |
| Wait for running imports by the nodes, and delete the mark that silences their reports | A 3 TB import would hold every purge of its collection, only for its list of bad rows. And a steward of 0.6.0 relies on the mark during an upgrade. |
| **Wait for work that ends by itself, and bar the IDs from imports** | Chosen. Staged imports need bars in any case. An import that is barred cannot write the IDs, so the rule holds for it with no wait, and nothing that is waited for needs its owner. |

## Costs

A purge beside an upload that has stopped takes up to 120 s longer. Its annotations are searched twice, so an entry that names the IDs and is written during the wait may go too.

`test_a_purge_ends_a_running_match_that_has_its_rows_from_an_export` had a purge end beside an unfinished upload, which the rule forbids. Its successor has the same two jobs, requires the wait, and requires that a later job is not waited for.
