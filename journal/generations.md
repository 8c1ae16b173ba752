# Generations: keeping a lost catalog out

## The problem

A restored catalog takes the lost one's name, since its files bear that name. The lost one can come back on its old machines. Release 0.4.0 fenced it with
*successions*: records on the nodes of who had taken a name over, and from whom. They were a partial order, built from whichever disks answered. Two tests were expected to fail:

- A lost catalog's coordinator that reached under two informed machines still took changes that need no node. A token "revoked" there stayed valid.
- Two restores that shared no disk were both served, for good.

[bugs/lost-members-revive-old-catalog.md](bugs/lost-members-revive-old-catalog.md) had concluded that the disks alone cannot settle either. The [recovery location](../docs/recovery.md#the-recovery-location) is a witness off the cluster.

## The design

A generation is a fencing token. A restore or `abandon` creates `generations/N` in the catalog's folder, exclusively, records the token in etcd, and then tells the nodes.
Calls carry it, and a node refuses a lower one.

A coordinator acknowledges a change only if the location, or else enough machines, have said within the last 2 s that there is no later generation. A restore outwaits those 2 s before it returns, so this is a lease.

## Who can vouch for a catalog

At first two machines could, and inserts did not ask at all, "since the nodes must take them anyway". That was right while a restore told all machines but one, and wrong once the location let it go on with many away.
The machines that vouch and those that a restore tells must overlap.

| Rule while the location is silent | A sound cluster's writes stop if, besides, | A restore needs |
|---|---|---|
| Nobody can vouch | always | nothing |
| All machines but one | two are down: always, among 800 | two machines |
| A majority | half are down | half. The test of a restore with three of five away would need `--skip-lost` |
| Over two thirds, or all but one (chosen) | a third are down, or two of up to six | a third, and two at least |

With no location a restore at first told all but one, and half were asked, to cover most uses of `--skip-lost` too. Neither works among 800. Two are always down. And while there are changes,
each coordinator called all 800 every second, and cancelled the slower half, which closed their connections.

Next a restore did without a sixteenth, and one machine more had to vouch: 51 of 800, of 76 that are asked. Up to 16 machines it is still half. The price is that `--skip-lost` is covered less in a large cluster.

The machines that are away must not hide a purge either. Trusting those that the roll knew to be dead is unsound, since they may have come back, taken the next roll, and died again.
So each roll is copied to one machine more than may be away before it is committed, and garbage collection leaves those copies alone. That costs 51 copies for each change of membership while a backup is kept.

That was half undone. A sixteenth still vouches, but a restore with no location and under five machines [needs them all](bugs/restore-needed-every-machine.md), or `--skip-lost`.
And both sides now count [the machines of the last roll](bugs/quorums-counted-other-machines.md).

The word is checked when the reply is ready. For a write the question is sent as it arrives, and again once the word is 1 s old, so it runs beside the write. An idle cluster asks no more than before.

## What was considered

| Question | Option | Outcome |
|---|---|---|
| How many integers on a node? | One, as first planned | Dropped on paper. The empty catalog that is started before a restore must be served, and to a node it looks just like the lost one: both have generation 0. It would have to adopt a generation from nodes that have yet to join, and the lost one could do the same |
| | One for each catalog name | Chosen. Names that were never restored have none, so an ordinary node stores nothing |
| Two clusters on one location | One sequence, with an owner | The owner cannot be proved after a loss: credentials and addresses may all be new |
| | A folder for each catalog name | Chosen. It also keeps an empty catalog away from the lost one's backups, with no rule at all |
| Which number is next? | The highest seen, plus one | With no location, two restores that share no disk both take 1. Or the earlier has the higher number, and its late disks stop the live catalog |
| | Above the highest seen and above the time in microseconds, plus up to a second at random | Chosen. Safety does not rest on the clock: the numbers are ordered whatever it says, so one catalog is served. The clock only makes that the later one |
| Which is written first? | The nodes, then etcd | A crash in between locks the restore out by its own token |
| | etcd, then the location | The loser of the exclusive create already has a token, and may fence the winner |
| | The location, etcd, the nodes | Chosen. A rerun finds its own founding in the location's last record, and goes on with it |
| When is the location asked? | For each change | A bucket would be on the path of every job |
| | Every second | 260,000 listings a day for three coordinators |
| | Every 10 s, and for a change if the last word is over 2 s old | Chosen. While the location hangs, such a change waits 2 s, and then goes by the nodes |
| No location, and under two machines in reach | Go on, as 0.4.0 did | That is the bug |
| | Refuse changes with 503 | Chosen. Such a cluster can store no row either. `nodes remove` is let through, as it is the way out when machines are gone for good |

One machine that disagrees with two others still does not stop a catalog ([bugs/moved-disk-stops-live-catalog.md](bugs/moved-disk-stops-live-catalog.md)). The old expected failure asked for just that, with one informed machine of three.
Its replacement has the same scene with the restore recorded in the location, which is what tells the two histories apart.

## Wrong guesses

- **That `abandon` can simply take a generation in the location.** A disk that moves between two clusters brings stray files of a live catalog. If they share a location, abandoning those would have stopped
  the other cluster and emptied its folder. So a catalog signs its folder with a digest of the cluster's secret, and `abandon` touches only a folder that this cluster has signed.
  A restore takes the generation regardless, since two catalogs in one folder would be worse.
- **That a number is enough on the node.** A catalog's other coordinators read the new generation up to a second late, and those of 0.4.0 never send one. So the record names its holder, whose calls are always served.
- **That an empty listing means no generations.** It is also what an unmounted folder gives. The folder has a random mark, which the catalog records.
- **That this would be less code.** The successions took 375 lines. The generations take about 540, with the location's part and the reader of 0.4.0's records.

## What is left of the successions

A succession is read as generation `1 + len(earlier)`, far below any time. That opens 0.4.0's nodes and catalogs, and lets its coordinators run beside upgraded nodes, which answer their exchange in the old form.
Where two heirs of a name did not know of each other, neither is converted, and the first that is upgraded tells its own.

This was tried once by hand with the real 0.4.0. It restored a catalog, which was then upgraded one process at a time, and took a write and a new token after each step.
The lost members then came back, and were refused under a coordinator of either release.

The repair for a catalog that 0.3.0 restored after 0.4.0 had restored it is gone ([bugs/old-restore-bars-upgraded-catalog.md](bugs/old-restore-bars-upgraded-catalog.md)). Running 0.4.0 on it once, or deleting each node's `successions.json`, does the same.

## Limits

- After a false [`--stopped`](bugs/skip-lost-leaves-lost-catalog-writing.md), or `abandon` of a catalog that left no roll, a lost catalog that cannot reach the location, and keeps enough untold machines to vouch for it, goes on until it meets two that know. To it, that looks just like an outage.
- A lost catalog's coordinator of 0.4.0 or earlier does not look at the location.
- fsspec has an atomic exclusive create for S3 and GCS, and ours for a folder is a hard link. Elsewhere, as over SFTP, it is a check and then a write. Two restores can then both get past it, so [each also leaves a claim](bugs/location-vouches-for-lost-catalog.md).

## Jobs that need no witness

`line-stalls-after-cut` lost its scene: a coordinator with no location that was cut off from every node refused to accept or cancel a job, where 0.4.0 let the job wait.
That refused ordinary use for nothing. A named snapshot never changes, so a `select` or `score` on it is right whichever catalog is current, and a cancel loses no data. Both now pass.
A job that takes a fresh snapshot still needs the word, since a lost catalog lacks the writes that its successor has acknowledged.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### If a lost catalog comes back

A restore, like `abandon`, gives up the lost catalog for good. It takes the catalog's next *generation*, in the recovery location and on the nodes.
Of two restores on different etcd members, only the later generation is served.

The nodes refuse a lower generation, so a catalog that comes back stores no row and deletes no file. Its coordinators answer every request with 503 and the reason,
as soon as they reach the location or two machines that know. Stop them, and empty those members' folders.

A coordinator acknowledges a write or any other change only if it has heard within the last 2 s that there is no later generation, and a restore outwaits that.
It asks the location. If that is silent, the word of over two thirds of the machines will do, or of all but one.
With neither, it acknowledges nothing but a job that reads only named snapshots and no annotation, and the cancelling of a job. Nor does it take a fresh snapshot for a read, or report an import, a `--save-as` or a purge as done.
A restore or `abandon` to which so many machines are silent is refused, also with `--skip-lost`. Stop the lost catalog's etcd members and coordinators for good, and then add `--stopped`.
If so many machines are gone for good that the rest cannot vouch, run `medoid nodes remove --not-restored NAME...`. First make sure that nobody has restored or abandoned the catalog on those machines, or both sides will take writes.
Without the lost catalog's location, a restore tells you to stop that catalog whenever two machines are silent, and `abandon` needs `--stopped`.
The word of a machine that is new, or has an empty disk, counts only once the roll names it.

If credentials and `--coordinators` change at once,
the nodes know of a restore again only once its coordinators run.
