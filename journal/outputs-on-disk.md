# Jobs' outputs and the room that writes need

## The problem

Outputs past a tenth of a box's memory go to disk. They could take all of it, the reserve too, and three coordinators could each start a `dedup` of everything.
The steward also counted them as used room, so they lowered every team's quota. Both were read from the code. Jobs that met a full disk kept their outputs and retried for 120 s, so several could block each other.

| Option | Verdict |
|---|---|
| Claim the estimated outputs in the catalog at admission | The estimate is rough and leaves some outputs out, and one disk can fill before the sum does |
| Keep a tenth of each disk free | A disk that other data fills to 90% could run no large job |
| One limit for a box, on its board | Its nodes may have different disks |
| **Each node leaves as much free as its outputs take, up to 4 GiB, beside the reserve** | Chosen. It needs no shared state |

A node looks four times a second, and drops its largest outputs once files have taken half of that room. It also tells the steward their size, which counts as free for quotas.

A task that finds no room tries other machines. If they have none, its job frees everything, waits for all older jobs, and starts over. So the oldest always gets the whole room.
A job that fails twice while it is alone is refused, with the size that its outputs had reached.

## The check

Three nodes shared a file system with 1,000 MiB free. Three coordinators each started a `dedup` of 800,000 rows, while a client inserted five times a second.
Tasks found no room 54 times. The jobs ended after 16, 21 and 27 s. At least 347 MiB stayed free, no insert failed, and the slowest took 0.12 s.
That run was made before the driver's placement was rewritten, and was not repeated.
The refusal and the dropping of outputs are covered only by tests with stand-ins, and the effect on quotas by none.

## What it costs

A job learns of the lack only by meeting it, and loses its work. Where n nodes share a disk, their outputs may take n / (n + 1) of its free room.
A single write that is larger than what they left is refused, although dropping outputs would make room for it.
