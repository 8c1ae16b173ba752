# Running it: the launcher, access and backups

## The launcher

**Which processes are ours.** A pid file alone can name a recycled pid. Adding the start time is nearly enough, but a copied
cluster folder would then stop the original's processes. Each process instead holds a `flock` on its own pid file. The kernel
drops the lock with the process, so a locked file's pid is right by construction.

**Ports.** They must survive a restart, so they lie below the kernel's range for outgoing connections. Probing for a free port is
not enough: a killed node's port looks free to a cluster that starts next to it. A loopback address for each cluster would solve that, but
works only on Linux and misses the usual `no_proxy=127.0.0.1`. So each user's clusters are listed in one temporary folder, and a new
cluster avoids every listed port.

**Forking.** A box's nodes are forked from one parent that has done the imports. Anything imported later is paid for by every node.
pandas was: Arrow imports it at its first conversion if it is installed, which cost each node 1.4 CPU-s and 77 MB. It is now kept
out, and `-X importtime` on a running node showed what else to load before the fork (`numpy.ma`, `lark`).

**Keeping other local users out of etcd.** etcd's own login does not go well with the JSON gateway, and a Unix socket would make the
local cluster differ from the real one. etcd is therefore always behind client certificates, on loopback too.

## Tokens

Reading the catalog on every request would add a Raft round to each small insert. Each coordinator trusts its copy of the tokens
for one second, and `revoke` waits that second out before it returns. An unknown token forces a fresh read, so a new one works at
once, and a flood of them shares one read at a time.

The client may send any request twice. A token is derived from the request's ID, so a retry does not leave a second, unknown token.
A revoked token's record stays, or a late retry would bring it back.

## Backups

`etcdctl snapshot save` would look like a backup and not be one. The catalog points to files; sealed batches are deleted at once, and
replaced segments after 30 s. On a collection that is being written, such a snapshot is useless within a minute.

| Option | |
|---|---|
| Copy the files too | Terabytes, to guard against losing a few megabytes. |
| Rebuild the catalog from what the nodes hold | Loses snapshots' names, and cannot tell committed files from abandoned ones. |
| **Seal, save the records, and have garbage collection spare the files they name** | Chosen. It costs the disk space of replaced files. |

A restore must not make things worse. It checks every file before it writes a record. It writes snapshots before heads, or compaction
could drop their rows. It takes on the old catalog's name last, because that is what lets garbage collection at the files. It goes only into a
new catalog, which nodes join only by restarting: epoch numbers repeat after a restore, and a node's cache would answer for the wrong rows.
Tokens stay out by default, since one may have been revoked after the backup.

**When a backup may go.** The first design kept the last `--keep` holds and released the rest while making a new one, which lost good backups in
[several ways](faults-found.md#the-daily-backup-destroyed-the-only-good-one). The options were weighed on paper:

| Option | |
|---|---|
| Only the command line checks the file that it replaces | Misses curl, and scripts that rotate dated files. Kept, but as a second guard, for nodes that have not joined yet. |
| Release by age | A schedule that has been failing for a week would then have nothing. |
| Never release unless told | The disks fill with replaced files. |
| **Each backup counts down as later, whole ones are reported saved** | Chosen. It costs curl users a second call. Late and repeated requests change nothing. |

A restore cannot find other backups' holds, since the records that named them were lost with the catalog. So it holds every file that it finds.

**Files that only a backup needs** had no record, so repair passed them over. The manual said to make a new backup after changing machines.
But the backup that matters is the one from before a mistake, and a drain reported success while taking its last copies away.

| Option | |
|---|---|
| Keep a record with holders for each such file | Hundreds of thousands of records, which a restore would not read: it finds files by name |
| Put sizes and digests into the holds | Does nothing for the holds of 0.1.0, or for the one that a restore makes |
| **Count copies from the nodes' inventories, and ask a holder for the digest** | Chosen. A file's header vouches for itself, and nothing is committed |

With no record there is no compare-and-swap to fence a delete, so a surplus copy stays until its backup is released. A file with no copy is a note
in `status`, not a problem: nothing could mend it, and scripts wait for health. A purge looked at each node's files once, and would have missed a
copy that arrived later. It now follows a suspect to other nodes, and repair leaves the collection's held files alone while it collects.

## Quiet logs

A run at full size left 184 tracebacks. On one box, under TLS and with no fault, cancelled jobs gave two kinds. aiohttp logs any exception that
leaves a handler, and a handler that streams to a caller who has gone raises one. And uvloop's TLS layer writes to a socket that it has just seen close,
and reports that as a fatal error. The first is now ended in our middleware as aiohttp ends a hang-up. The second cannot be reached from outside, so a filter
drops the libraries' records whose exception is the end of a connection. It goes by the exception and not the logger, so running out of files still shows.

A coordinator that was stopped on purpose kept the cluster unhealthy. Forgetting silent ones after a while would hide a crash, so one signs off on SIGTERM,
and only one that dies is missed.

## One wheel

nanobind builds for the stable ABI from Python 3.12 on, and we run on 3.11. The choices were a wheel for each Python, bindings written by hand, or nanobind's
split mode, which moves the version's part into its own package, `nanobind-backend`. The last took four lines of CMake; `abi3audit` finds no violation. The module
must share the C++ library with that package, so we do not link it statically, and the build machine sets the oldest C library. `auditwheel` puts that in the name.

The install guide's commands were run from its text: built on Debian 12 with Python 3.11, installed on four Debian 13 roots with Python 3.13, no compiler and a
network of their own. `scp` was a local copy, and the units' commands were run without systemd. The earlier guide would have failed at its second step: it never put
`medoid` on `PATH`, nor made `/etc/medoid`.

## The cost of TLS

The first comparison, at 0e75f12 on a quiet 32-core box, had the main job at 48.1 s with TLS against 43.2 s without (+11%), and
import at 8.6 s against 7.9 s (+9%). We blamed the bytes, wrongly: on 8 nodes a job moved 310 MB and TLS added under 1 CPU-s of 33.
On 32 nodes it added 1 to 2 CPU-s to the event loops once connections were open, and 6.5 CPU-s when they were not. The cost is
handshakes. Their number grows with the square of the nodes, and idle connections close after 30 s.

| CPU for one handshake, OpenSSL 3.0, busy box | client | server |
|---|---|---|
| TLS 1.3 | 2.6 ms | 2.2 ms |
| TLS 1.3 without session tickets | 2.6 to 3.1 ms | 2.2 to 2.6 ms |
| TLS 1.3, resumed | 2.6 to 3.4 ms | 2.3 to 3.1 ms |
| TLS 1.2 | 2.6 ms | 2.2 ms |
| **TLS 1.2, resumed** | 0.24 ms | 0.05 ms |

So processes call each other with TLS 1.2 and keep one session for each host, whose forked nodes share a ticket key. A new connection
with one call on it fell from 7.3 ms to 1.35 ms, both ends together; plain text takes 0.5 ms. Users' connections still get TLS 1.3.
The price: a ticket key read from a running server's memory opens recorded traffic of that process's lifetime.
Keeping connections open instead would cost about 100 KB for each of a million pairs.

The first calls to a host still pay in full, and so does a host whose coordinator, etcd and nodes keep displacing each other's
session. That is every call's host in a one-box cluster, where a first job's extra CPU fell only from 6.5 s to 3.9 s (one run each).

After that change, under algorithm version 1, with 6.4M x 64 points on 32 nodes of one 32-core AMD EPYC without VNNI and k = 50,000 (`python -m bench.encryption`, at
5eb50af; median and range of three alternating runs):

| | Plain text | TLS |
|---|---|---|
| main job | 29.4 s (28.9 to 30.5) | 30.2 s (28.9 to 31.4) |
| import and snapshot | 7.7 s (7.5 to 8.0) | 8.3 s (7.7 to 8.3) |

## The finer rules, as of 0.7.0

The manual gives the main rules. These are the cases and numbers that it leaves out.

### A cluster on one box

```sh
medoid up --nodes 100 --machines 10    # again: restart what is dead; with more --nodes: add some
medoid down                            # keeps the data
```

`MEDOID_DIR` (default `./.medoid`) holds the ports and options in `cluster.json`, and the folders `credentials/`, `data/`,
`logs/` and `recovery/`. Only its owner can read it, and git ignores it. Everything listens on 127.0.0.1. The default is 4 nodes, each
with its own machine label, but all copies share this box's disk. Up to three labels beyond the first three get an etcd spare.
Nothing is restarted until the next `up`. The nodes share
`--cores` (default: all) and `--memory` (default: half). If the folder is moved, the cluster stops until the next `up`. A copy of the folder has the same ports, so
only one of the two can be up at a time.

1,000 nodes start in 6 to 11 s, and an idle one that holds no data takes 12 MB (PSS; its RSS of 69 MB is mostly shared).
That is three runs of `python -m bench.launch`, on an otherwise idle 32-core AMD EPYC, for release 0.2.0; it was not measured again.
performance.md has the times of jobs that share a box.

### Access

```sh
medoid token create --team vision --role write    # prints the token, once
medoid token create --team guests --role read --expires 30d
medoid token list
medoid token revoke ID_OR_TOKEN                   # once this returns, it is refused, and no request with it writes
```

| Role | May |
|---|---|
| `read` | read any team's collections, export them, also to its own team's writable locations, run jobs on them, see, cancel, keep and delete its own team's jobs, let go of the automatic snapshots that its team took, see status and metrics |
| `write` | also create collections, and change or drop those of its own team |
| `admin` | do everything |

Teams are not hidden from each other: data that some team must not read needs a cluster of its own. The catalog stores
only each token's SHA-256. The cluster's secret, which every machine holds, acts as an admin's token.

A token that has expired, by the coordinators' dates, is refused. The jobs and transfers that it started go on.

Revoking a token cancels the jobs that it submitted, and stops its transfers. When you replace a token, let those end first, or run them again with the new one.

A revoked token or location is refused at once. The command then records the revocation in the roll, so that a restore knows of it as it knows of a purge.
If the recovery location is out of reach, the command says so and exits 3, and the cluster records it when the location is back.

| Traffic to | Is encrypted | Must show |
|---|---|---|
| the public API | off loopback | a token |
| nodes, and coordinators' internal calls | off loopback | the secret |
| etcd | always | a certificate of this cluster |

`--plain-text`, on all coordinators and nodes, turns the first two off. `medoid up --tls` turns them on for one box.
Certificates last ten years. To shut out a machine whose credentials have leaked, run `medoid certs` into a new folder,
hand out the new credentials and restart everything; teams keep their tokens and need the new `ca.pem`.

A process keeps the key of its TLS session tickets until it ends, so whoever can read its memory can also open recorded traffic since its start.

`python -m bench.encryption` measures what TLS costs on your hardware.

### Changing machines

Jobs and inserts go on during all of these, and subsets do not change.

| To | Do |
|---|---|
| add nodes or a coordinator | start them; copies spread to new nodes by themselves |
| borrow machines for a while | start compute-only nodes on them, and stop those at any time |
| retire nodes | `medoid nodes drain NAME...`, then `medoid nodes remove NAME...`, then stop them and wipe their disks |
| replace a machine at the same address | start its processes on the empty disk |
| replace it at another address | start them. The old nodes are removed by themselves, or at once by `medoid nodes remove` |
| move a node's disk to another host | stop the node, and start it there. If the old host is off by then, also `medoid nodes remove` the node, which then joins with its files |
| rename a node | stop it, rename its folder, start it, and `medoid nodes remove` the old name |
| retire a coordinator | stop it with SIGTERM, and it is forgotten |
| give up a dead machine or coordinator | `medoid nodes remove NAME` |
| give up files whose last copies were there | `medoid collection accept-loss COLLECTION` |

A name is a node's or a machine's. A drain that would leave fewer than three running machines is refused, and
`medoid nodes undrain` stops one. If failures leave too few later, the drain waits, and its nodes take the third copy of new files. A drain waits for the writes that began before it, and takes at least 11 s.
It does not end for a node that is silent while a backup is short of copies, or a lost catalog's files are there: start the node, or remove it if it is dead.

A node is not let in under a name that belongs to another address and disk, or to a process that answers or is merely silent. `status` names it, and it joins once the name is free.
One that lost its name to a copy of its folder is named too. If an emptied host has taken a moved disk's name, rename that disk's folders.
A node whose folder is moved or unmounted stops until that is back. Nor is it let in after a restart while nothing is mounted where its disk was. A bind mount within one file system is not noticed.

To add an etcd spare, start `medoid etcd` on it with itself at the end of `--members`. Then restart the other etcd machines
and the coordinators with the new list, one at a time, so that they still find the catalog once the seats have moved.
To move a seat, stop its member, and a spare takes it. With no spare, start the new host with itself in place of the old one
in `--members`, and with `--replaces OLD_HOST`.

### Versions of Python packages

medoid accepts no package older than the one that its tests run on, which `constraints.txt` pins. If a project needs older
ones, install medoid in an environment of its own.

### Versions of etcd

`dist/etcd` is the one on the building machine's `PATH`, or else Debian's or conda-forge's. medoid looks at `MEDOID_ETCD`,
then `PATH`, then its own virtual environment. Prefer 3.5.28 or a later 3.5, which has etcd's own fixes to leases and reads. If you install Debian's
`etcd-server`, stop its own service: `systemctl disable --now etcd`.

| etcd | |
|---|---|
| 3.4.7, 3.4.9, 3.4.13 to 3.4.16 (conda-forge); 3.4.23, 3.5.16, 3.5.30 (Debian 12, 13 and unstable) | run, with `tests/operations/test_etcd_members.py` |
| 3.4.7 | the catalog's client is also tested on it at every commit, by `make oldest-etcd` |
| other releases from 3.4.7 to 3.5 | accepted |
| 3.6, 3.7 | accepted; their flags follow etcd's documents and source, but neither was run |
| before 3.4.7, after 3.7 | refused |

Upgrade etcd one series and one member at a time. A member refuses a program that could not join the others.
