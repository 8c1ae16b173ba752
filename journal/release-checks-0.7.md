# The release checks of 0.7.0, to their end

A tester (a model) ran every check that `make test` leaves out. They shared seven to nine cores, three or four at a time, so the times say little.
So `make release-checks` was run in parts, and not as one command. [An earlier run](bug-scripts-at-0.7.md) had covered about a third of it.

| Check | Commit | Result |
|---|---|---|
| From 0.6.0, whole machines in turn, under load and faults | `a9a5a6c2` | Passed, in 29 minutes |
| The same, with roles apart | `a9a5a6c2` | **Failed** (1) |
| The same, with the replaced test | `0f461e79`\* | Passed, in 27 minutes |
| After a kill, from 0.6.0, 0.5.0, 0.3.0 and 0.1.0 | `a9a5a6c2` | Passed |
| After a kill, from 0.4.0 and 0.2.0 | `a9a5a6c2` | **Both failed** (2) |
| The same, with the replaced test | `0f461e79`\* | Both passed |
| A cluster with no recovery location; imports across an upgrade; going back (9 cases) | `a9a5a6c2` | Passed |
| The examples of 0.6.0's manual, and its interface | `0f461e79`\* | The 10 cases of examples passed. **Both cases of the interface failed** (3) |
| The install guide on four hosts; a wheel and a git URL, each with k = 50,000 of 1.2M rows | `0f461e79` | Passed. Both gave the same picks, and the value equalled the checked one |
| `make demo` in a fresh clone | `a7e4718b` | Passed |
| `make slurm-check`, on Slurm 22.05 | `a7e4718b` | 13 passed, and no `slurmstepd` was left |
| `make chart-check` | `a7e4718b` | 13 passed |
| `make sanitize-thread` | `a9a5a6c2` | 691 passed, in 86 minutes |
| The same for the two loops that `c9818665` made parallel: recorded subsets on this CPU's path, `test_search.py` and `test_graph.py` | `d9f6ac8f` | 192 passed |
| `make sanitize-address` | `d9f6ac8f` | All 699 passed. The last 63 were queued on one worker, so we stopped it after 636, and ran them in five processes of the same build |
| Again: the examples and the interface of 0.6.0, imports across an upgrade, and Slurm | `75ed6fb7` | 13 and 13 passed |
| Again: the demo, the install guide, the wheel and the git URL | `48780e62` | Passed |

\* With its tests, but before it was rebased on a change to the search of refreshes.

The long upgrades were not repeated on the last commit. The tests are dealt by their times without a sanitizer, so each half of `make sanitize` ends with a long tail on one or two workers.

The first try of the Slurm check was stopped after six failures. Its Python lay in a folder that only root could enter, which the check's first lines forbid. The runs above used Debian's.

## The failures

**1. Imports stop during a part of the upgrade.** Ten imports were refused, after a minute each, with "an import must wait until the upgrade is finished". No other promise was broken in 5,310 inserts, 1,033 jobs and 40 faults.
A new coordinator takes no import while an old node runs, since that node would misread a stage. With whole machines the last old coordinator goes with the last old nodes, so some coordinator always takes imports.
With roles apart the coordinators go in the middle, and nobody took an import for six minutes. The changelog had the rule, but not this consequence, and the check demanded more than the changelog.

| Option | |
|---|---|
| Keep 0.6.0's way of importing in the new coordinator | That is the code whose faults this release removes |
| Upgrade the coordinators last | A job runs only on nodes of its coordinator's release, so jobs would stop instead |
| **Chosen:** say so in the upgrade's steps, and allow just that in the check | Only that message, on an import, between the ends of the last coordinator's and the last node's upgrade. On the failed run's record this excuses those ten calls and no others |

**It remains a limit of the product:** an upgrade with roles apart has a span without imports.

**2. A test's user did not run its cancelled job again.** An upgrade from before 0.6.0 cancels running jobs, and the checker allowed that. But the user who creates and drops collections has only one job for each.
From 0.4.0 it died of the cancellation. From 0.2.0 it was left with one answer of each algorithm, so nothing could be compared. It now runs the job again, as the changelog says.
The runs that passed had no such job under way at the kill. We did not look whether the two later runs had one, so they may not show the change.

A second tester (a model), who had not written these two changes, read them and found them as strict as before.

**3. Two names of the interface had changed by accident,** after the earlier run. `Collection.begin_import` had lost its argument `id_columns`, and the schema `Waiting` of `/openapi.json` its field `after`, which had moved to another schema.
No page used either, and no request was affected. Both are back, which was shorter than two more exceptions. Only `make release-checks` compares the interfaces, which is why nobody saw it.

## No data of format 7 was kept

`tests/golden` ended at format 6, so nothing would have held the next release to what this one stores. `format-7-staged` has staged imports with writes and a purge that began after them, a Delta table's version, updated verdicts, a refresh, an outside set, a team's settings and tokens that expire.
Its test opens it from etcd's records and from its backup, and then goes on: it finishes the imports, updates the verdicts and imports the table's next version.
It has no compute-only or removed node, no reserved name, and no import by the nodes.

## The eight `slurmstepd`

An earlier run of the Slurm check had left eight behind, and its logs are gone. This is what we could show:

- No run of the check left one, nor any process of medoid's.
- Eight is what its last case has while it runs: four nodes, each with the command's step and the sweepers'. That case could fail in the middle, when it looked at a `sleep` that had just ended, and was mended for that afterwards.
- After a failure the check called `scancel`, and stopped Slurm at once. If Slurm is stopped before the steps hear of the cancellation, exactly eight stay, also with plain `sh` in place of medoid. They go on trying to report, even once their tasks have ended.
- We guessed that this race would be easy to lose. In three tries the cancellation won, so we saw the eight only by leaving `scancel` out.

So the likely cause is the check's own clearing up, and not `medoid run`, but that is not proved. The check now waits after every case until its Slurm has no `slurmstepd`, and fails otherwise.
