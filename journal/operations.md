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
