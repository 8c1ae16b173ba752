# An outside check of refreshes, outside sets, updates and the kernels' bits

A tester (a model) who wrote none of these listed what the manual promises of them, and held clients' records against that while machines failed.

## What the fault tests did not reach

No test in `tests/faults` asked for early picks, a refresh or an outside set. Of 200 of the workload's requests, run in process at the sizes and numbers of the committed tests, none went by pools or challengers, or had the stage `weigh`.
Only one committed run lowers the threshold for reading by blocks. Overlapping epochs were not counted in the old runs.

`--regulars` reaches all of these. Its servers note each short cut that no client can see, and `test_regulars.py` fails if one was never taken. The replay lacks the lowered thresholds, so a memo or a block that changed a bit would show.

| Promise | Check |
|---|---|
| Early picks are the result's | Compared for each job of the new users |
| A refresh has an exact value, and the same bits whatever is cached, by a job's ID or by its result | float64, and a replay from the earlier result with no node's memos |
| Nine in ten picks stay, in their order, and `unchanged` counts them | Recounted |
| A job with an outside set runs as if the rows were in the snapshot, and never picks them | The checker adds the rows itself, and recomputes |
| Pools, challengers, blocks and gathered shares change no promise | As for any result |
| After `dedup --update` every row has a kept representative. An updated match equals a whole one | NumPy, and a whole match in process, on the snapshot that the job names |
| An import takes effect once and whole, with overlapping epochs and second readers | The check of rows |

All runs had seed 401, on an overloaded box, and none had a violation. The first six also had all the usual users, and took up to eight minutes side by side, so the committed test does without those.

| | With the usual users | As committed | The least in one of those |
|---|---|---|---|
| Runs; faults (kills, pauses, wipes; restarts in the first) | 6; 24 | 10; 30 | |
| Inserts; selects | 1,274; 425 | 1,222; 222 | |
| Warm refreshes; shares scored from records | 22; 541 | 27; 739 | 2; 63 |
| Early picks | 79 | 135 | 10 |
| Pools; challengers; `weigh` | 32; 36; 9 | 46; 20; 10 | 3; 2; 1 |
| Shares read by blocks; from memory | 1,047; 6,669 | 589; 4,515 | 46; 381 |
| Overlapping epochs; second readers | 26; 267 | 41; 183 | 4; 14 |
| Longest insert wait | 17.7 s | 4.5 s | |

The search played six histories with refreshes, from seed 2,001 on, and they kept every promise. That is few faults and few histories.
The one bug came from a test of memory: [the search for a delete's IDs](bugs/search-for-deleted-ids-passes-memory.md).

Not checked under faults: an outside set from another collection, two sets in one job, that an update leaves the other verdicts alone, a second reader that skips parts, and a refresh's half of greedy.
A gathered share is handed over without its files only if the collection has no attributes, and all of the workload's have some. The search's fixed seeds had no refresh, since those begin at 2,000. Seed 2,001 is now among them.

A wrong guess: that any refresh after a few writes runs warm. About half ran cold, since one pick can stand for a sixth of these rows, and writers replace it. So the user goes on until two were warm.

## The same bits on every CPU

[One bug](bugs/narrowed-codes-overflow.md) passed CI because the recorded subsets ran only with the fastest kernel. They now run with each that the CPU has, and with VNNI in AMD's way too.
The large ones leave out `portable`, which would take minutes. `test_levels.py` takes twelve kinds of select and a refresh through all five, at 33, 130, 300 and 384 numbers, with the tree's numbers lowered. It found no sibling of that bug.

## Tests that others changed after d136f76e

These were read, up to 6f9818d5. No fault test's limit, timing or seed has changed.

| Test | Verdict |
|---|---|
| `faults/wide.py` lowers two more thresholds | As strict. Such runs now read by blocks or from memory, and the others still read whole shares |
| `search/history.py` adds refreshes | As strict: only from seed 2,000 on, so the fixed histories stay |
| `test_reruns.py`: the test of a feed's pace is gone | Right: so is that mechanism. `test_racing.py` tests readers that stall or crawl, and the import whose reading never ends is still there |
| `test_tutorial.py`: the value is weighted | As strict, at 1e-9, with one more assertion |
| `test_indexes.py`, `test_ranges.py`, `test_gathered.py`, `test_outside_sets.py`, `test_bundles.py`, `test_feeding.py`, `golden/inputs.py` | Renames, moved helpers, and additions to stand-ins. The same assertions |
| `test_refresh.py`, `test_updates.py`, both new since then | As strict: other names for a shared cluster. Stricter: a patch now reaches the servers |
| The recorded subsets | Of the earlier cases only `long-challengers` changed, and its value rose by 0.2% |
