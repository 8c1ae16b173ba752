# The fixes of 0.8.0

Testers of 0.7.0 (models) had left 84 scripts that showed a loss, a leak or a wrong answer. Those were grouped by cause, and each cause had one owner. [The index](README.md) names each one's entry, and [bugs/](bugs/) has each bug.

## Loading is no slower

`python -m bench.importing --gigabytes 2 --nodes 16`, on 32 idle cores of an AMD EPYC, at `fe6f8802` and `4d747ecb` in turns. The seconds are until a snapshot is ready.

| | 0.7.0 | With the fixes | Ratio of the medians |
|---|---|---|---|
| Six clients | 16.0, 17.3, 16.4 | 15.2, 16.5, 17.3 | 1.01 |
| The nodes, from 16 folders | 15.6, 16.6, 16.8 | 15.9, 16.5, 18.3 | 0.99 |

In the simulator a tiny import takes 20 to 30 ms longer, since its turn now passes the write leader.

[wide-topics.md](wide-topics.md) has the main job's gain and time.

## What new testers found

Three testers (models) who knew nothing of the fixes found 32 more bugs: 16 through the clients, 7 as an operator, and 9 in the jobs. Five more testers each tried to break one group of fixes, and found 22. About half of those 22 were caused by the fixes themselves. Most of the 54 are fixed.

No tester has yet tried the last fixes: those of sizes, of the gain, of hubs beside given points, of verdicts, and the repairs of the 22.

## What is open

The README's known issues count **10 losses, 10 leaks, 13 wrong or weak answers,** and 15 refusals and waits. They do not list the stalls and the slowness at the limits, on which no work was done.

Three of them are new since 0.7.0, and came with the fixes: `--skip-known` refuses two machines that share a path, it refuses sorted corrections that grow, and a slow insert is uploaded twice.

## What was checked, and what was not

- Each owner reran the scripts of the cause. Not all were run on the old code too. The script of a purge beside a running match cannot set its scene with 0.6.0, and holds with 0.7.0.
- Four rolling upgrades from 0.7.0 on real processes lost nothing.
- The random histories ran for minutes, and not for half an hour. One recorded check (seed 9102) on saturated cores had five violations that were not settled: purges that gave up on a changing annotation, which has since been addressed, an import that timed out, and a snapshot of 33 s.
- Nothing ran at full size, or on more than one machine.
- The fault tests' loader no longer withdraws corrections, since `--skip-known` now refuses that. A second reader (a model) found this justified but too lenient: it should withdraw them, and require the refusal.
- `tests/node/test_long_texts.py` replaces an expected failure about a root's room. No second reader has compared the two.

The first whole run of the tests was on a machine with a load of over 300, and four failed.

- Test files had imported from each other. Their helpers have moved.
- Two tests on the oldest etcd failed: a large batch timed out, and a mirror scanned twice. We blame the load, without proof.
- `test_a_write_that_one_history_lacks_is_not_missed` was refused a connection. We guessed that a member was down, and had the test wait for all, which hung. Its cluster had a spare, where no member runs, and the test's store turns to that after slow replies. Its cluster now has no spare.

A draft of one test ran an S3 mock under the simulator, where s3fs had no dummy keys. It may therefore have looked for credentials at a metadata address. The test that landed has keys and an endpoint.

## Leads with no script

- If a bucket's `UNFINISHED-EXPORT.parquet` is deleted, a purge does not name the parts beside it.
- The rule that a Lance table must keep half of its rows once refused one that kept 96 of 100.
- Idle runs of `--skip-known` use up turns.
- The nodes fetch the `_refs/branches` of a Lance table's parent, outside the team's location.
- An Arrow insert over HTTP is not checked for a guessed column of IDs.
- Under load, the nodes took 11 minutes to examine 10,001 tiny files, and 20 purges at once took 4 to 5 minutes.
