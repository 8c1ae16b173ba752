# One rule for the verdicts that no longer stand

**The problem.** An update and the check before a read each had their own idea of change. The update followed other annotations, but took "cannot tell" for "changed", and wrote over edits.
The check followed only the parent's new rows, and so let outdated verdicts through. Six reports came from that gap.

Now `jobs/shares/standing.py` has the one rule. The update's tasks apply it, and the check runs the same "lapsed" job as a query that only counts.

## How to see a change in another annotation

| Option | Verdict |
|---|---|
| Entries written since, and all rows with no entry | Release 0.7.0. One new row of a block list undid every edit, and a deleted score went unseen |
| Keep the judged epoch, and take the entries that differ in version | Sees deletes. But importing the same scores again would still bring every deleted false alarm back |
| Keep the job's snapshot itself | No new rule for merges. But any purge of a blocked row retires it, which is routine. Not built |
| **Keep the epoch, and compare values** | Chosen. A match judges a row only if it passes now and did not then, and a dedup only if its rank differs |

Values are compared by joining the annotation a second time, at the kept epoch. A row that has an entry and is itself unchanged is never matched again, whatever let it pass.

An epoch that 0.7.0 noted may have been merged away, and a purge may take entries from a kept one. The purge then retires it, as it does a snapshot, which also stops an update that is reading it.
In both cases the rule falls back on "any entry that is not known to be the same". Edited entries still stand in a match, but deleted ones may come back. A purge of the parent's own rows retires nothing for their own entries.

## What a purge does to the verdicts themselves

Voiding them, as an accepted loss does, would have undone every edit after each takedown in a test set. They are marked as *thinned* instead, and only rows with no entry are judged again.
That also made the set's epoch needless beside its digest. It is still written, for 0.7.0.

A purge also takes entries from backups, whose records know nothing of it. So a restore thins the verdicts and retires the epochs that its mends have changed. Reading the code found that gap.

## Reads

- Only the annotations that the reader names are compared. Otherwise no job on old snapshots could be repeated.
- `kept is null` asks for the very rows that lack a verdict, so only new rows refuse it.
- The reader's filter narrows the count by the parent's columns, plain annotations, and verdicts that have passed the check. The first plan let any other annotation narrow it. Then `kept and nearest is not null` would have excused a new row twice, once by each null.
- The query reads no vectors. It now takes a place among the jobs, where the old count was a plain call. Its time at full size has not been measured.

## Order

An update takes its turn on arrival, before its snapshots, through the write leader. That refuses a late request and lets every unseen edit win. It did not cover an *earlier* import that commits meanwhile, so the update also yields to those by their turns.
"Any version later than the snapshot wins" looked simpler, but a commit's copy of an old entry has a new epoch.

An update that changes nothing still makes no epoch. Making one would have needed a layout for an empty annotation, and a gate. Carrying the earlier jobs over to the present epoch takes three lines.

## Wrong guesses

- Every purge of the parent marked a match as thinned, since a withdrawal also lists `representative`, which a match does not have. A test of edits beside a purge caught it.
- The count of lost representatives used a lookup that assumes distinct IDs, and so found nine of ten sound copies orphaned. A test of the order of commits caught it.
- "Refused whenever an update would change it" was wrong both ways. The check [ignored pins](bugs/pinned-scores-refuse-read-that-no-update-mends.md), [trusted an update's own epoch](bugs/edit-during-update-hides-lost-representative.md), and still [does not look at a match's set](bugs/match-is-read-though-update-judges-all.md).

## The model

`tests/search/verdicts.py` plays writes, scores, edits, purges, updates, reads and refreshes beside faults and restores. An updated match must equal a whole one but for edits, and a read must give what it would after an update, or be refused.
