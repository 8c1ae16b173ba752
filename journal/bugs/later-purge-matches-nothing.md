# A later purge whose list was misspelt exited 0

- **Showed** as `0 of N IDs matched`, the advice to check the spelling, and exit 0. The rows that were meant stayed. Only a collection's first purge was refused.
- **Cause.** A purge kept nothing of its list, so a miss looked like a repeat.
- **Fix.** Each purge records 32 bits of a digest of its whole set of IDs, salted with the collection's uid. A list that names no row passes only if that digest is known.
  A team's last 4,096 are kept, and the roll carries them through a restore. If the dry run cannot be made just now, the purge is accepted and its count is checked afterwards.
- **Tests.** `test_a_later_purge_that_names_no_row_passes_only_as_a_repeat` in `tests/client/test_lists_that_miss.py`, and `tests/data/test_purge_records.py`.
- **Cost.** A part of an earlier list, or the repeat of a purge by 0.5.0 or earlier, needs `--allow-unmatched`. And one who guesses a whole list can confirm that it was purged.
- **A folder that grows** was refused by that fix, as a model testing it found: its earlier lists name no row any more, and the whole had never been purged.
  Lists that name no row now also pass if they were purged together, or each by itself.

## Something has to give

Three things are wanted. (1) A purge that names no row is refused. (2) A true repeat passes. (3) Nothing is kept that confirms a guess at a purged ID.

Take two histories of one collection. In the first it held the row `a`, which was purged. In the second it held `b`, which was purged. All else is equal.
Now a purge of the list [`a`] arrives. In the first history it must pass by (2). In the second it must be refused by (1).
The request is the same, so the stored states differ, and the purge itself tells them apart, against (3). A salt or a slow hash only changes what a guess costs.

At first that was taken as the reason to give up (1). That was the wrong one: a takedown that silently leaves its rows is worse than either other loss.

| Option | Gives up | |
|---|---|---|
| Refuse unless `--allow-unmatched` | (2) | Scripts that follow 0.4.0's docs ask again after a restore or a time-out, and would fail |
| A hash of every purged ID | (3) for each ID | Parts of lists would pass too. But it grows with the IDs, so it needs a file that is repaired, copied to the location and can be lost |
| Each list's length | (1) for most lists | Most takedowns have one ID |
| A receipt beside the user's list | (2) after a lost answer | The lost answer is the reason that repeats exist |
| **A digest of each whole list** | (3) for lists that can be guessed whole, such as those of one ID | Chosen. One small key for each purge, written with it, which does not even name the collection |

IDs that a program passes in Python or over HTTP are not refused, since no reader stands between it and its list. The reply has `matched` and `never_purged`.
