# An etcd member that has forgotten must not vote

## The problem

Raft assumes that a member remembers what it acknowledged. Let members 0 and 1 commit 50 writes while 2 is down. Then stop 0,
give 1 an old copy of its disk, and start 1 and 2. They elect a leader, and all 50 writes are gone without an alarm. The
`old but trusted` case in `tests/operations/test_etcd_members.py` does exactly this, with our guard switched off.

An empty disk is easy to see. An old one is not, and after a crash nothing on the machine can show it.

## Options

| Option | Why not, or why |
|---|---|
| A start counter on the disk, witnessed by the others | A copy taken during the current run has the current counter. |
| Compare the folder's inode and birth time | Catches `cp`, misses a volume snapshot, which is the likelier way to get an old disk. |
| Rejoin as a learner at every restart | Simple and safe. But every plain restart throws away a good copy and passes through a two-voter cluster, and it has no answer when all three restart. |
| After a full restart, `--force-new-cluster` on the best disk | It drops entries beyond the recorded commit index, and that index is not synced with each write. |
| **Start only on evidence that anything forgotten is safe elsewhere** | Chosen. A plain restart keeps its disk and its seat. |

Only the last was built; the others were ruled out on paper.

There are two kinds of evidence (`catalog/member/admission.py`).

1. Both others commit a write while this member is stopped. They then both hold everything and are a majority, so whatever
   this member forgot no longer matters.
2. Another member is also waiting, and its log is behind. Whatever the two committed together is then on this disk. The member
   furthest behind never gets this evidence, so it cannot help elect anyone until the other two have a quorum.

A test walks through every small case of log lengths, forgetting, reachability and members already running. It checks that no
possible majority lacks a committed entry, and that one always forms when all three are heard.

The second kind needs a stopped member's log position. etcd cannot be asked, since it serves no one before it has joined a
quorum. So the keeper reads the write-ahead log itself. The first version took the last record on trust. A record torn by a power cut
would then have read as a damaged disk, on all three members at once, and none would have started. It now checks the CRC.

Evidence makes an old disk harmless; it does not identify it. For that each keeper writes its member's log index into etcd every
second, and a disk that ends before that mark rejoins as a learner. Two cases slip through and vote, harmlessly: a copy less
than a second old (etcd usually panics on it, and then it rejoins anyway), and, in a full restart, an old disk that is still
ahead of a lagging member's.

## The price

Two restarted members do not form a cluster while the third is unreachable, though plain etcd would. That is forced: their view
is the same as in the example above. It takes two machines failing at once, and an empty replacement ends the wait.
Since 0.5.0 [a spare can vouch for the two](etcd-trips.md#two-of-three-after-a-power-cut).

## A spare takes a dead member's seat

With one machine gone for good the catalog ran on two members, and by the rule above the next restart stopped the cluster.

| Option | Why not, or why |
|---|---|
| Five voters | Postpones the problem by one machine, and every write waits for three disks. |
| A standing learner, promoted when a voter dies | etcd 3.4 and 3.5 allow one learner, and a member with a bad disk needs that place. |
| The steward changes the members | It cannot start a process on another machine, and it may be paused between looking and acting. |
| **An idle keeper claims the seat** | Chosen. It then rejoins as a learner, by the path that an emptied disk already takes. |

Only the last was built. Three things made it harder than it looks.

- **etcd's list of members has no compare-and-swap.** Two spares, or one that was paused, could each remove another member. So the change is first
  decided in a record, the roster, in a transaction that also finds the member's progress mark unmoved. Any keeper then carries it out, by ID.
- **A spare that cannot reach a member proves nothing.** It does not ping. It reads the marks that the keepers already write each second, and acts
  when one stands still while both others move. It counts looks, not seconds.
- **An old disk has an old idea of who the members are.** Let D take the seat of C, and A and D commit while B is down. Then D dies, A comes back
  with a disk from before the change, and C comes back too. C's log is behind, so by the second kind of evidence A would start, and elect a leader with
  B. Hence keepers hold the roster on disk and tell it to each other, a newcomer gets no vote until both others have stored it, and that evidence
  counts only once both others of the latest roster have answered. For the same reason three empty founders do not found a catalog until every spare
  has answered.

A machine erases its disk only on a quorum's word that it has no seat, never on another keeper's. Between the removal and the promotion there are two
voters, as there were in effect since the death. A second loss in that time stops the catalog, and loses nothing.

On `medoid up --nodes 6`, on a busy AMD EPYC, the three founders were killed and wiped one after another. Spares had their seats after 33, 34 and 40 s,
and the slowest of 923 inserts meanwhile took 2.1 s.

## What else we met

- **Founding has a race.** If two empty members start as soon as they see three empty disks, the third may find a running cluster
  and has to join as a learner. So all three first agree, and only then start.
- **A failure can be shared.** "etcd exited, so the disk is bad" would leave all three waiting for each other after a full disk on
  one box. A keeper that is not taken in within 5 s tries its own disk again.
- **The database has no checksums.** Fault tests flipped one bit in one member's file and got a wrong subset. Values now carry a
  digest, and keepers compare their members' hashes every 10 s, which also covers keys and revisions. Damage to a key can still be
  served for that long. We expected the JSON gateway to offer that hash; in 3.4 its path leads to a different call, so we ask on the peer port.
- **etcd can hang instead of exiting.** Fault tests found this too, after flipped bits. A member that is silent for about a
  minute while both others commit is killed and rejoins.
- **A full catalog locks out its own cure.** The steward compacts history, but it must write to be steward. So on the quota alarm
  the keepers compact, defragment and lift it.

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### etcd

`medoid etcd` runs etcd under a keeper, which needs no attention in these cases:

| A member | What happens |
|---|---|
| restarts | it starts once the other two have committed a write without it |
| comes back with an empty, old or damaged disk | it rejoins as a learner, and votes when it has caught up |
| comes back so, or after a long time, while one of the other two is damaged | it copies the sound one. If nothing shows which that is, it gets no vote while they differ, and its log says so. Restore a backup, or start it once with `--trust-disk`, and its copy decides |
| holds records that differ from both others', or hangs for a minute | the same. No answer rests on one member alone meanwhile |
| comes back with the disk of a lost catalog, or of another cluster | the same. That data is moved to `foreign-member-*` in its folder, for you to delete |
| is gone for 30 s (the spare's `--takeover-after`) | a spare takes its seat. If it comes back, it is a spare itself |
| makes no progress for ten times as long, though its keeper answers | the same |
| leads, and is far slower than both others, or keeps stalling | another takes over as leader within about 15 s, and coordinators call the quicker members |
| restarts together with the others | the two whose logs reach furthest start first |
| has a mostly empty file, or fills its quota | it defragments, and lifts the alarm |

A member cannot tell that its own disk is an old copy. So **a majority forms again only when all three members have been
heard from, or a spare vouches for two**. After a power cut, two current disks and the spares that were up serve again in about 10 s.
For that, a spare is told of each write that a member misses. So if a member and every spare fail within seconds of each other, or before a spare has its seat, requests wait until one of them is back or replaced.
With one machine gone and no spare, a second that restarts waits until the first is back or
replaced. An empty replacement is enough; under another name it needs `--replaces`, and a place in the others' `--members`. If none can be had and you know that both disks are current, start them once with `--trust-disk`.

A spare holds no records, and takes a seat only while both other members commit. `status` counts the spares that can write to their disks, and notes when none is
left. Founding a new catalog waits for every machine in `--members`, since a spare might hold the real one.

A coordinator needs two members within its reach. One that was sent the leader's database after a long pause counts once it has been compared with both others or, if one is down, with what the other's keeper saw being written.
Until then `status` shows it as not trusted. If that comparison shows damage, the catalog serves nothing until the third member is back or replaced.
A coordinator that outlives a restore exits 3, and must be started again, as its systemd unit does.

The catalog survives the loss of one member's disk at a time. Losing two needs a backup.
