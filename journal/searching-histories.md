# Searching seeded histories

**The problem.** A real fault run takes minutes and about two cores, and cannot be replayed. Most bugs of imports, purges and restores needed four or five steps in one order, which nobody had thought to script.

## The design

`tests/search` plays 60 drawn steps on a [simulated cluster](simulated-cluster.md): inserts, deletes, imports in parts, purges, snapshots, jobs, faults, joins, drains, backups and restores.

- **One caller, who repeats a call until it is answered.** So the model is exact, and 60 lines long. We did not build a checker of concurrent histories, since `tests/faults` has one. The overlap comes from elsewhere:
  imports stay open over many steps, purges are not waited for, and a fault strikes 1 ms to 3 s after its step, in the middle of the next call.
- **Each history has its own mix** of steps, and lacks some altogether.
- A history takes 20 to 55 s of a busy core, which is more than we had guessed. A minute of simulated waiting is cheap but not free, since every process's loops still run.

## What it finds

| Planted bug | Before the changes below | After |
|---|---|---|
| an import wins by its commit, as in [resumed-import-undoes-later-writes](bugs/resumed-import-undoes-later-writes.md) | 0 of 1 seeds | 2 of 2 |
| a purge bars no import | 0 of 3 | 2 of 2 |
| a restore forgets unfinished purges, as in [restore-forgets-waiting-purge](bugs/restore-forgets-waiting-purge.md) | 1 of 1 | 2 of 5 |
| the fix of [restore-reuses-snapshot-name](bugs/restore-reuses-snapshot-name.md) undone | 0 of 3 | 1 of 1 |
| merges forget snapshots | 0 of 1, when they kept the last one | 2 of 2 |
| nothing is repaired | 1 of 1 | 1 of 1, in 280 s, so it is not in CI |

Only the fourth undoes a fix line for line. The code of the other two real bugs has since been rewritten, so their patches bring back the behaviour.

The first version passed some 25 histories and missed most planted bugs, so those passes meant little. Uniform draws were the cause:

- A purge of 3 IDs in 600 hardly ever met an open import. It now also takes one ID from each.
- A step that found no open import did nothing, or began and finished one at once. It now begins one, and leaves it open.
- No two catalogs reached the same epoch with different rows. A backup and a restore are now each followed by a write and a read.

With those changes it found a real leak within six histories: [restored-import-writes-purged-ids](bugs/restored-import-writes-purged-ids.md). A tester (a model) found the same one by reading, within minutes of it.

After that fix, 165 new histories (seeds from 1,000 and from 2,000) kept every promise. They took about 30 s of a core each.

## What it lacks

Annotations, drops, imports of files, two callers at once, old disks, and several faults at a time. Computing takes no simulated time, so a fault seldom meets a running task.
