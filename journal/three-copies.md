# Three copies before the answer, on machines that do not fail together

## The problem

Two scenes lost data on 0.4.0, though the system keeps three copies.

- **Two disks lost an acknowledged write.** A write returned once two machines had synced it. If the third stalled for a second, a large file stayed
  on two, while other machines stood idle. A small file was worse in one way: its record named the third holder, which might never get it. The
  third copy came with the steward's next survey, up to 5 s later here, and 64 s later at 6,400 nodes. Segments were written by the same function,
  and a seal deletes its batches at once.
- **One rack took whole collections.** Every file but a segment went to three machines that were consecutive in the order of names. With 6 of 24 hosts
  lost, 9 of 40 collections could not be read although all their rows survived. A run of 6 names contains 4 of the 24 consecutive triples, and a
  snapshot needs two such files, so about 31% were to be expected. A random triple lies in that run 1% of the time.

## The third copy

| Option | Verdict |
|---|---|
| Answer on two, and tell the steward at once | It shortens the window, and does not close it |
| Always wait for three | One paused machine of three would stop all writes, and the first promise says that it must not |
| Wait for three, with the old hedge of 0.5 s and 0.1 s for each MB | Right, but an 8 MB insert beside a paused machine waits 1.3 s for nothing, when two machines have just shown how long a copy takes |
| **Wait for three. Ask a spare after twice the time of the first two, plus 0.2 s** | Chosen. The wait follows the load, so an overloaded cluster does not add a fourth copy to each write |

The hard part is to say when no third machine *can* take a copy. There are three cases, and they need different signs.

- A dead or full node fails at once.
- A paused or cut-off node leaves its pings unanswered. It is waited for until it counts as silent, which is about 0.9 s, and only by the first writes.
- A node with a hung disk answers pings for ever. It is waited for 2 s, and is then remembered until it stores a copy again. Without that memory, every write
  on three machines would take 2 s for as long as the disk hangs. The memory has no timer: such a node is still sent each copy, and its first success clears it.

A node that seems out of reach still gets as long again as the first two copies took. It may have just come back, and nobody has pinged it yet.

Three things came up while building it.

- The old hedge allowed one spare. With the spare stalled too, the write would have given up beside a fifth machine that was idle. After two copies have
  landed, slowness is no longer everyone's, so the number of spares is not limited then.
- A spare may be another node of the stalled node's machine. On three machines that is the only way to a third copy when one process is paused.
- A seal's order named three spares, from a random place in the order of machines. On four machines with several nodes each, all three could lie on the machines of the homes.
  It now names eight, which always include another machine if there is one.

A copy that a spare has overtaken is cancelled after 0.2 s, which is before the transport would ping a silent peer. So nobody would have learnt that the
node was down, and each write would have waited again. The writer now asks for that ping.

What it costs: a write takes the time of the slowest of three syncs, and no longer of the second. A node that is slow by less than 0.2 s slows every write that it is part of.

0.4.0 against e882933, in turns, on 8 nodes of one 32-core AMD EPYC. The later commit also writes the [fingerprints](accepting-loss.md) of a batch's IDs, and the two costs were not told apart.
Only the first pair of runs had a quiet host, so these show a cost of about a seventh, and do not prove it.

| | 0.4.0 | e882933 |
|---|---|---|
| Insert of 20 rows, median ms | 16.3, 18.0, 38.9 | 18.5, 23.6, 27.8 |
| Insert of 20,000 x 64, median ms | 52, 55, 125 | 64, 78, 73 |
| Snapshot after an insert, median ms | 155, 169, 442 | 178, 210, 226 |
| Small inserts a second, 16 callers | 161, 120, 68 | 153, 89, 120 |
| Seconds that the CPUs waited for the host | 0.2, 4, 393 | 0.2, 94, 34 |

## Which machines

| Option | A rack of adjacent names | Racks that take the names in turns | Different triples |
|---|---|---|---|
| Consecutive names (0.4.0) | 17% of files, for 6 of 24 | none | one for each machine |
| Random | 1% | 1% | all of them |
| A fixed stride of a third | none | 25%, for every fourth of 24, since the stride is 8 | a third of the machines |
| **One from each third, each third in the order of a hash** | none, for racks of up to a third | 1.6% | one for each machine |

These figures are counted, not measured. The fixed stride was my first choice, until I tried it on paper against every fourth host. Any regular pattern has
a naming that defeats it, so the last option is regular only where names are likely to mean something. Names are sorted as people count, so host9 is next to host10.

## How many copies

A layout or a manifest is small, and its loss costs a whole collection or snapshot, so each has five copies. For 6 of 24 hosts chosen at random, the chance of losing one falls from
1 in 101 to 1 in 7,084. Keeping them in etcd was not an option, since a layout of 10,000 partitions is larger than one of its requests. Results and batches stay at three:
a result can be made again, and a batch is the rows themselves.

Repair tops these files up to five, also those that an earlier release wrote. Health still asks for three, so that a cluster of five machines can drain one and be healthy.

The homes of segments are still random triples. Bounding their number, and keeping them apart by rack, belongs with tablets.
