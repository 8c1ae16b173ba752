# The tests that 0.7.0 changed, read by someone else

A fault test that is wrong may be replaced only by one as strict, and someone who did not write the change must check it. This is that check, by a tester (a model) who wrote none of
the release's code. It covers every removed or rewritten line under `tests/` since 0.6.0 (`git diff e2fae4e4 -M -- tests`), but for moved imports, the mark `simulated` and recorded data.
Tests that were only added were not reviewed, except in `tests/faults` and `tests/release`.

## The fault tests

No limit, time-out, seed, pace or schedule of an existing test has changed. The workload changed in three places, each because a partial snapshot is now always empty:

| Where | Before | Now | Verdict |
|---|---|---|---|
| `loader.py` | replaced 20 of the rows that a stopped import had written, if any; a snapshot could pass once no import was listed | replaces 20 of all its rows; a named snapshot must be refused | stricter |
| `governor.py` | replaced and purged 10 rows each of those that had arrived, if any | always does, and first requires all of the import or none | stricter |
| `test_imports.py`, the killed import | changed one row of each file that had landed | changes one row of every file | as strict, with the two assertions below |

Where nothing had arrived, the first two used to draw no rows, so a seed may now give other draws from that point on. The timing of threads already had that effect.

**The checker** now takes an import's files for one write. By reading, each changed comparison moves one way: `placed` is never later than `done`, and `hidden` never earlier than `start`.
To test that, the old and the new `check_rows` judged the same 15,000 random histories of up to three writes and two snapshots, many of them wrong. Two in three had an import of two files.

| Histories | Both pass | Both complain | Only the new complains | Only the old complains |
|---|---|---|---|---|
| with no import | 4,457 | 543 | 0 | 0 |
| with one | 6,031 | 1,633 | 2,336 | 0 |

## Strictness that was lost without need, and is back

| Test | What had gone | Now |
|---|---|---|
| `tests/release/load.py` | After an upgrade from 0.5.0 or earlier it excused `Cancelled` for any call that had begun before the stop, even one that had ended by then | Only for a job that was still unanswered at the stop |
| `test_upgrade_gate.py`, the two tests beside release 3 | The format of the clock, which is what lets an old cluster go on or shuts it out. The scene wrote that clock in format 6 itself, so the assertion could not hold | The scene writes format 1. It must stay 1 after a refused start, and become 6 after an accepted one |
| `test_lost_rights.py`, a job whose token is revoked | Only the annotation's absence was checked, so a part that was committed after the revocation would have passed | No stage, a stage with no row, or one with all 20, by the commit that meets the revocation |
| `test_purge_imports.py`, a refusal in the dry run | The client's own call was patched to refuse, so no coordinator refused anything | The coordinator refuses, by the limit on barred IDs |
| `test_migration.py` | The test that migration waits for the upgrade's end was deleted, though migration now abandons imports that 0.6.0 may still be running | A test of that wait |
| `test_imports.py`, the killed import | The resumed rows were compared only with the cluster's own count | They must be at least ten files' worth, and exactly the changed rows must give way |

## Changes that are right as they are

- **Fencing** (`test_generations.py`, `test_restore_no_location.py`, `test_recovery_location.py`). Each scene without a location is now one with the location out of reach, under the stricter rule of two thirds.
  The bound on how many of 800 machines are asked went with the rule that it tested. One expected failure became a plain test, with the case that still goes on stated beside it.
- **`test_curating.py`** turns the new race off in the helper whose premise is that no list is picked anew. Its assertion is the same.
- **`test_replacing.py`** compares the same digests without `--partial`. An overtaken importer now gives way, and the test requires the count.
- **`test_stored_succeeded.py`** and the other golden tests require that a stored import is abandoned, is named, and keeps its row. The stored data is unchanged.
- **`test_mixed_releases.py`.** The deleted tests were of 0.5.0's hidden `auto` and of a drain beside 0.3.0, and neither release runs beside this one. That an adopted job of 0.6.0 measures `auto` again
  is tested only by `make release-checks`. An adopted job that stores verdicts is now refused by design, and its repeat must equal a fresh job's.
- **`test_overtaking.py`** and **`test_purge_nearest.py`** each turned an expected failure into a plain test. A match may now return a purged ID while the purge is still open, and the test requires that its result and annotation lose it before the purge ends.
- **`test_cut_short.py`** states its budget in other units. The factors 64 and 6 are the work of one pair, so the budget is the same within 2%.
- **The tests of imports, losses and readers** take their new values from the rule of imports or from a step in the changelog. [checking-imports.md](checking-imports.md#tests-that-changed) lists the former.
- **`tests/release`.** A rolling upgrade from 0.4.0 and a lost catalog under 0.4.0 are no longer supported. This release's client waits with its imports until a cluster of 0.5.0 or earlier is upgraded, while the old client imports throughout.
  `check_old_examples.py` now names the one route and the eight fields and parameters that went with 0.6.0's order of imports, and allows no other to go.

## One change by this reader

The upgrade from 0.6.0 after a kill [failed once](bug-scripts-at-0.7.md#the-release-checks), since an import spanned the stop. The system now names that cause, and our client exits 3.
An earlier client reports the same refusal as a conflict, so `load.py` runs its import again on that one message. The release's lead (a model), who did not write that change, read it and found it narrow and right.

## The changes that came with job sizes, indexes and overlapping epochs

Another tester (a model), who wrote none of that code, read every removed or rewritten line of `git diff 00aea274 -- tests` in `tests/faults`, `tests/node`, `tests/storage`, `tests/rows`,
`tests/search`, `tests/simulator`, `tests/jobs/test_bundles.py` and `tests/data/test_backlog.py`. No limit, time-out, seed, pace, schedule or workload of a fault test has changed.
In `tests/faults` only `wide.py` and `shrunk.py` differ. The fixed seeds of `tests/search` make the same draws, since the new steps begin at seed 1,000.

| Test | Change | Verdict |
|---|---|---|
| `faults/wide.py` | Two thresholds went with the two lanes, and two of `sizes` are patched in their place. A third was renamed | As strict. The old ones put jobs in both lanes. In one wide run with the new ones, 2,767 orders fell in seven lanes, 160 of them at a size of 1 s or more. `_BURST` is the same |
| `faults/shrunk.py` | Five numbers are added, so that a plain job with k up to 10 may go by challengers | The requests and the checks are the same. Such jobs now meet faults on the new route, and larger ones keep theirs. Read, and not run |
| `node/test_board.py` | The tests of two lanes now state the rules of sizes | Each old rule has a successor with exact values. The oldest job is owed a quarter of the cores in place of half, which is the new design. The test of endless streams keeps its seeds, its bound of 100 steps and its bound on memory, and draws from six sizes in place of two lanes |
| `node/test_lanes.py`, `test_abandoned.py`, `test_short_of_descriptors.py` | Sizes in place of `quick`. The thread is handed its niceness | The same assertions. Which niceness a size gets is now tested in `test_board.py` |
| `node/test_reading_long_ids.py`, `test_remote_reads.py`, `jobs/test_bundles.py`, `simulator/machine.py` | Stubs and orders follow new fields | No assertion changed |
| `storage/test_ranges.py`, `test_versions.py` | A filter may see rows of nulls | Weaker by itself, and made up by the new test that every cell of a dead row is null and that none can pass |
| `storage/test_disk_faults.py` | Fails `pwritev` in place of `pwrite` | As strict: the test requires the failure. No other test injects a fault into the old call |
| `storage/test_piecewise.py` | The stalled sender sends five slices in place of one, on the server's own kind of stream | The same assertions and the same deadline |
| `rows/test_ipc.py` | Other calls of Arrow are stubbed | The same table and assertion |

The fault runs do not reach all of the new code. Their imports are too small for epochs to overlap, `--shrunk` lowers no number of the pools, and no user asks for early picks.
[checking-teams-and-indexes.md](checking-teams-and-indexes.md) has runs that did.

## The last edits, and two changes to an import's parts

A third tester (a model), who wrote none of them, read these and did not run them. No fault test's limit, timing, workload or seed has changed. `search/operators.py` now waits up to 60 s for a removed node
to join again before it drains it (seed 9005). The wait draws nothing, ends at once if the node is listed, and fails if it never returns. `faults/wide.py` follows a rename and still sets the same
comparison in `placement.py` to 0. `test_install.py` passes over only medoid's own extras, which must exist and are checked in their turn. `support/lake.py` now names Iceberg's metadata as a table without a catalog does, by default.
The test of the doubt keeps the catalog's names and requires the refusal under `as_given` too, so it is stricter.

Neither change to the parts lets a late write overtake a later one. The wait for a turn to commit (9721dbfc) still comes before the commit and its checks. Only parts of the same import are no longer rivals (ba21dfb5),
and those rank by their numbers. Every other write is still compared with each part, and `RecentWrites` keeps its revisions in order when two parts are answered out of order.
A part now holds its stamp while it waits for a turn, so a long queue can delay a purge.

The same tester had three nodes import a Delta table of 1,200 files of ten rows, once, on four busy cores. It ended with the right rows in 119 s. For the last 50 s one reader worked alone, and in a sample of 3 s most of its time
went to `sum(table.nbytes for table in tables)` in `readers/cutting.py`. That sum is made anew for each batch, so it is quadratic in the files of a part. A running total would remove it.
