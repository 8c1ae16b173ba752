# What became of the leads on 0.5.0

The testers of 0.5.0 (all models) left these suspicions. "Read" means that somebody followed the code and ran nothing.

## Storage and the steward

| Lead | Outcome |
|---|---|
| A seal turns three copies into two | [Real, and fixed](bugs/seal-takes-third-copy-away.md) at the second attempt |
| Repair and `status` ignore racks | Real, and fixed |
| `status` is healthy while a disk's reads hang | Real. [Purges](bugs/hung-reads-stall-purge.md) and [verdicts](bugs/hung-reads-stall-verdicts.md) stalled too |
| A disk stays marked as full | Real, after a copy that did not fit |
| Joins starve under steady seals; a failed release of the seal's lock; the lease's thread | Read. The lock's holder seals again within about 8 s, and releases it. The other two are not settled |
| One exception skips later duties; nobody reads a transfer driver's exception | Each duty now runs by itself, and the exception is logged |
| Two copies beside a slow third disk | Real. [Waiting for it was worse](bugs/slow-disk-paces-all-writes.md) |
| `delete` names other snapshots than a model | Not repeated in about 450 deletes beside purges |
| Unsynced writes | Held under power cuts on ext4, which can hide a folder's missing sync |

## The operator's tools

| Lead | Outcome |
|---|---|
| A failed backup leaves more kept ones | [Real, and fixed](bugs/failed-backup-releases-saved-one.md) |
| `catalog list` offers a released backup | Read. Its files stay until the next automatic backup, and `restore` refuses it with the cause |
| A cluster is not healthy after a start | Seen once more in some 60 starts, with 49 machines. The logs were lost |
| A spare with a full disk; a dropped collection's lost result | Both real, and fixed |
| `ProtectSystem=strict` blocks exports | The manual now has the step |
| Elections prolong the 412s; a lost catalog acknowledges `--save-as` | Both fixed with their causes |
| Jobs that run during an upgrade | Held for eight kinds of request |

## Transfers

| Lead | Outcome |
|---|---|
| Reruns bring purged rows back; an annotation's fingerprint | Real, and fixed |
| A node that is paused as an export begins; revoking over 63 URLs | Real by the code, and fixed |
| A doubled slash in a URL; a name that is not UTF-8 | Real, and fixed |
| Faults in multipart uploads | Held, with files of 115 MB |
| A stale mount | Each call now has a deadline. Only a silent pipe was tried |
| A coordinator that dies as an import ends | The two ends are now one commit. The kill was not tried |
| A bad row's ID of NaN is listed as null | Not tried |

## Jobs

| Lead | Outcome |
|---|---|
| A hop's name lacks its size | Real, and fixed. It had [a sibling](bugs/equal-jobs-crash-on-pause.md) |
| "picks is gone"; `--partial` reads a half-saved annotation | Real, and fixed |
| `coverage` at the threshold 1; rescaling and `group_parameters` | Real, and fixed |
| An `rbf` job with `--avoid` is refused as scoring 0 | Poor picks were reproduced and fixed. The refusal was not reproduced |
| `--save-as` with 4,096 partitions | It is slow, and saves all rows under faults |
| A download of verdicts breaks when its job is deleted | Read. It does, and the reader gets an error |
| Many separate machines | Held on up to 52, with k = 50,000 and network cuts. A borrowing root and tablets over 512 MiB were not tried |

## Teams, limits and clients

| Lead | Outcome |
|---|---|
| A kept `--balance nearest` job holds a purged ID | Not repeated, with or without a backup |
| A parent's purge and an annotation's value in a backup | Read. It is the code that was fixed |
| `describe --with` refuses a prefixed name of over 256 characters | Still so, in under a second |
| 1,000 lists to exclude | The answer is right, and slow |
| The catalog's quota | Held |
| A closed stdout; a mended folder of an annotation; a list as `given_where`; [IDs in `savetxt`'s spelling](bugs/savetxt-ids-change-in-text.md) | Real, and fixed |
| Hugging Face's inputs | Held |
| The client of 0.4.0 | Its export of an annotation crashed once, in its own code |
| Four million `columns`; the limits on concurrent bodies and downloads; a purge after a drop while a node is away; PyTorch's inputs | Not tried |
