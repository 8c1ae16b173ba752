# A later purge whose list is misspelt exits 0

- **Shows** as `0 of N IDs matched`, the advice to check the spelling, and exit 0. The rows that were meant stay. A collection's first purge is refused instead.
- **Wanted.** (1) A purge that names no row is refused. (2) A true repeat passes. (3) Nothing that reveals a purged ID is kept.
- **Not fixed, because no system has all three.**

## Why

Take two histories of one collection. In the first it held the row `a`, which was purged. In the second it held `b`, which was purged. All else is equal.
Now a purge of the list [`a`] arrives. In the first history it is a repeat, and must pass by (2). In the second it names nothing, and must be refused by (1).
The request is the same, so the stored states differ, and the purge itself tells them apart. Whoever has the disks, or the owner's token, can then ask
"was `a` ever here?" and get the answer. That is what (3) forbids: the fact that a person's row was there is often the thing to be erased.

Nothing here depends on how the state is kept. A salt, a key that the cluster holds or a slow hash only changes what a guess costs, and one guess is enough.
Nor does a check that sometimes errs get round it. If it passes every repeat and refuses a share p of the wrong lists, a pass multiplies the odds
that the guess was purged by 1 / (1 - p). So it reveals exactly as much as it catches.

## What gives up only a part

| Option | Gives up | Why not |
|---|---|---|
| Keep each list's length | (1) for lists of a length that was seen before, (2) for part of a list | Most takedowns have one ID, so it would catch few. It refuses a standing list that has grown by an ID which was never here |
| Try other spellings (case, quotes, a file's ending), and refuse if those match | (1) for any other mistake, (2) if `A` was purged and `a` lives | A guess at what the user meant, which then blocks a retry for good |
| A receipt beside the user's list | (2) from another machine, or after a lost answer | The lost answer is the reason that repeats exist |
| Refuse unless `--allow-unmatched` | (2) | Scripts that follow 0.4.0's docs ask again after a restore or a time-out, and would now fail |

The last is the only one that is simple and complete. It is the one to take if (2) is ever given up.
Until then the reply has the count, `matched`, and a script that knows that its list is new can insist on it.
