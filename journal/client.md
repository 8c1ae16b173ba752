# The client: failing over, importing, and starting fast

## Telling a paused coordinator from a slow request

An insert must wait under 5 s in any single failure. A killed coordinator refuses the connection at once. A paused one
is the hard case: its kernel accepts the connection and even the body, and nothing answers. Yet an honest snapshot or
`describe` may take a minute.

| way | verdict |
|---|---|
| A short read time-out, then retry | Any limit under 5 s starts every long call again and again. |
| Always send to a second coordinator after 1.5 s | Needs no probe, but runs every long call on all three. |
| After 0.5 s ask the same coordinator for any page; if that takes 1 s, also ask the next | Chosen. |

Only the third was built; the others fail on paper. The first attempt is never cancelled, and the first answer wins, so
a coordinator that is merely overloaded costs a duplicate and not a restart. This is sound only because every request
carries an ID that makes it take effect once. A coordinator that is alive but cut off from etcd passes the probe, so
small calls also go to another after 2 s regardless. One that failed is tried last for 10 s.

Each attempt runs in a thread of its own while the caller waits on a queue. That needs nothing private from urllib3,
and keeps Ctrl-C prompt.

Longest wait among 30 small inserts after each fault, on 4 nodes and 3 coordinators of one busy box:

| fault | three targets, seconds |
|---|---|
| coordinator killed | 0.03, 0.03, 0.05 |
| coordinator paused | 1.53, 1.52, 1.52 |
| machine killed (node, coordinator and etcd member) | 2.04, 0.07, 1.07 |
| machine paused | 2.03, 1.53, 2.13 |

## Import

Six threads read files, and four parts for each coordinator are in flight. Parts are numbered by file and batch, and the
highest number wins an ID, so they may land in any order and the client keeps no state of its own: to resume, it asks
which parts have landed. It still reads those again, which lists their skipped rows and costs no network.

Processes looked necessary for 500 MB/s and were not. Against stand-in coordinators that discard the rows, one process
sent 818 to 964 MB/s from 16 files of 64 float16 values, and 1,435 to 1,596 MB/s from one file of 768, on a box at twice
its load. Sizing Arrow's output buffer beforehand gained nothing once warm (1.63 against 1.67 ms a part) and was dropped.

A refused import stays unfinished and holds off snapshots. Mending the file changes its fingerprint, so the next run is a
new import, and the old one would have blocked the collection until someone abandoned it. The first fix closed any earlier
attempt on the same paths. That was wrong: a user who deletes the bad shard instead would get a snapshot with half of that
shard in it, unasked. Now the earlier attempt is closed only if the new one replaced at least as many rows.

## Results

`ids` is a list, not an array: it indexes NumPy, compares with `==`, goes into JSON and holds strings. An in-process result
does not keep its rows, or a loop of selections would keep a copy of the data for each; `Points` holds them when asked.

One Arrow table, with the other fields in its metadata, is the stored result, the reply, and the Parquet file.

## Bugs that trying it found

| found | cause | now |
|---|---|---|
| `--gamma inf` and `--threshold nan` ran with the default on a cluster | JSON writes them as null | Refused before sending. |
| `--where "tag != 'café'"` kept rows whose é was stored as e and an accent | Bytes were compared | Both sides are normalised when the literal is not ASCII. |
| CSV IDs that pandas wrote as `110.0` became strings, with another placement and subset | Only plain integers counted | A column that is all of that form is integers. |
| An `--exclude` list without its leading zeros matched nothing, unseen | Absent IDs are legal there | The result counts the matches, and the command prints them. |
| A node's first task took 0.3 s | See below | |

## Start-up, and a fix that moved the cost

`select --from` on 6,000 rows took 2.1 s, of which the job was 0.2 s. Arrow imports pandas, if it is installed, at its
first conversion, and a constant in the filter code made that happen on import. Hiding pandas from the command brought it to
0.85 s, and compiling the bytecode, which this box had switched off, to 0.47 s. NumPy's idle BLAS threads were the last
piece: with one thread a command that only starts takes 0.32 s in place of 0.5, and 0.3 CPU seconds in place of 1.5.

Making the constant lazy did harm elsewhere. Nodes are forked from one parent, and had shared its pandas; now each loaded
its own during its first task. The report's bars gave it away: 0.3 s for a stage that adds up one reply. The launcher now
hides pandas too, and a test looks at every process's memory map. (`sys.modules["pandas"] = None` does not work: Cython
takes the None for the module.)

## The worst gap that is left

At 10M rows `select --from` took 31 s, where a cluster on the same 12 cores took 13 s, and 7 s more to import. Reading and
sorting took 6 s, mostly on one thread, and the leaves kept only 3.7 of 12 cores busy. The box's load of over 100 seemed to
explain that, since the GIL was held for only 5.8 s of the run. A quiet machine (32-core EPYC, commit 35b60a7) showed
otherwise. For 32 leaves of 100,000 x 32 and k = 1,000, in three runs:

| threads of one process | seconds | CPU seconds |
|---|---|---|
| 8 | 5.4 to 5.7 | 33 to 37 |
| 32 | 8.3 to 8.6 | 43 to 45 |

Keeping freed memory in the allocator changed nothing. Sampling puts half of a leaf's time in the survey's loop over small
batches, each of which gives up the GIL and waits for it many times, so the likely cost is handing the GIL over, not
holding it. Fewer, larger calls in that loop are the next thing to try. Forked workers would avoid it too, but a library
should not fork its caller.
