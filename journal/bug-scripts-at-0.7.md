# The bugs' scripts and the release checks, on 0.7.0

A tester (a model) who wrote none of the release's code ran these on the merged code, in 20 minutes on 17 cores, with several clusters on the same cores.
The runs began on `ea816135`. Three later changes were merged into the same checkout while some of them ran: one to the client's streams, one to stray sealers' locks, and the fix below.

## The release checks

| Check | Result |
|---|---|
| From 0.6.0, a machine at a time, under load | Passed: 4 upgrades and 12 faults, 3,289 acknowledged writes, 86 imports, 713 results, and a restore of each backup |
| From 0.6.0, after a kill | **Failed once**, and passed after the fix below |
| From 0.5.0, with everything stopped | Passed, with the [narrower allowance](test-edits-checked-0.7.md) for cancelled jobs |
| The examples of 0.6.0's manual, from both clients | All 12 passed |
| `make demo` in a fresh clone | Passed. The checked value equalled the reported one |

**The failure.** An import by a client of 0.6.0 was under way at the kill. The upgrade abandoned it, as the changelog says, but its client got a 404 that named no cause. No row was wrong.
A part or a finish of such an import now gets a 409, which says that the upgrade abandoned it and that it should be run again. Our client then exits 3.
In the second run no import happened to be abandoned under its client, so that run does not show the fix. `test_migration.py` and `test_after_restore.py` do.

Not run: the rolling upgrade with `roles_apart`, upgrades from 0.4.0 and earlier, the upgrade of a cluster with no recovery location, `check_going_back.py`, `check_imports.py` and `check_install.py`.

## The 28 bugs that this release set out to fix

With their triggers, all 28 hold, `min-gain-misses-planted-hubs` by a refusal that names the least gain. With `--control`, 27 held at once.

The control of `joining-machines-starve-repair` failed at first. It allows 60 s for the repair of 600 segments, and shared four cores with up to four other scripts.
Repair went on throughout, with the single copies first, and 163 segments still had two copies at 64 s. Alone on four cores it ended in 12 s, and held.
The run with its trigger, on the same crowded cores as the first, held with 2 s to spare.

## The 286 earlier bugs

Only 52 were run to their end, and 51 of those held at their first run. They were taken in this order: restores, losses, outages and revocations, and then quotas and exports.
Scripts that start a coordinator without `--recovery` were given one.

`lost-hold-hangs-purges` had no scene in two runs. In the first, its cluster of seven machines was not healthy within 120 s, on three cores that it shared with three other scripts.
**That is unexplained**, since the script deletes its logs. In the second, it called a coordinator that it had just restarted, and the client gave up after its 2 s. The third, on four quiet cores, held.

These hold:

`abandon-during-restore-blocks-purges`, `abandoned-stand-in-ruins-backup`, `accept-loss-drops-newer-sound-rows`, `annotation-value-survives-purge-in-backup`,
`backup-replaces-link`, `backup-stays-in-one-rack`, `broken-backup-is-healthy`, `describe-uses-up-readers-quota`, `etcd-bit-keeps-revoked-token`, `etcd-disk-from-before-restore`,
`export-crashes-on-nul-name`, `export-error-keeps-purged-entry`, `export-file-by-file`, `export-filter-matches-nothing`, `export-outlasts-write-permission`,
`exported-verdicts-delete-every-row`, `filtered-export-check-passes-wrong-file`, `full-catalog-breaks-snapshot-list`, `full-location-is-healthy`, `import-after-loss-revives-rows`,
`kept-jobs-use-up-owners-quota`, `location-in-delta-table-revives-rows`, `location-replaced-by-link`, `lone-rows-lost-in-mergers`, `lone-rows-lost-with-candidates`,
`lost-catalog-acknowledges-transfer`, `lost-files-starve-repair`, `lost-large-write-serves-replaced-rows`, `lost-layout-after-restore-drops-all`,
`lost-partition-wedges-collection`, `lost-write-acknowledged-after-restore`, `merge-takes-third-copy-away`, `narrow-vectors-pass-quota`, `neighbours-lose-whole-collections`,
`no-descriptors-marks-files-lost`, `node-import-passes-quota`, `old-location-copy-undoes-purge`, `outage-backup-escapes-purge`, `purge-of-another-collection-blocks-restore`,
`refused-import-blocks-freeing-quota`, `restore-overtaken-by-create`, `restore-reopens-revoked-location`, `restored-import-skips-missing-rows`, `revoked-token-saves-and-exports`,
`revoked-token-transfer-writes`, `revoked-token-write-lands`, `second-export-erases-running-one`, `second-restore-brings-purged-back`, `silent-store-outlasts-ten-minutes`,
`two-exports-share-bucket-folder`, `wide-names-block-restore`.

One was stopped after 11 minutes, with no result:

`large-backup-cannot-be-restored`.

The rest were not run, among them most of those on imports, purges, readers and the quality of answers.

## The rest of the fixed bugs' scripts, on 00aea274

233 more ran, and 224 hold. The other nine could not set their scene, and none showed its bug. Three need the programs of old releases: `old-float32-column-filters-wrongly`, `old-release-ruins-backups` and `upgraded-empty-disks-undo-purge`.
The rest are `purge-revives-overwritten-entry`, `save-as-drops-imported-entries`, `replace-deletes-again-after-failover`, `failed-save-blocks-job-of-same-id`, `drain-outruns-seal` and `delete-wedges-collection`. Nobody has looked into why the last two could not.
`large-backup-cannot-be-restored` gave no result in 11 minutes.

## All of them again, with the release's features, on 7f28722b

They ran six at a time on three or four cores, and later on six. Scripts that start a coordinator without `--recovery` were given one. No bug was found to be back.

| Scripts | At their first run |
|---|---|
| The 28 of this release | All hold, and so they do on 75ed6fb7 |
| The same with `--control` | All hold |
| The 286 earlier ones | 270 hold, 2 reported their bug, and 14 could not set their scene |
| The 24 cases of bad input | 23 pass. The other passes since the message below was changed |

`large-backup-cannot-be-restored`, which had never given a result, restored a backup of 275 MB and held after 382 s on three quiet cores.

### The two that reported their bug

Both judge by the clock, and shared three cores with five other clusters. Each was run once more, unchanged, on a core of its own.

| Script | Crowded | Alone |
|---|---|---|
| `queued-task-loses-files` | The job had not ended after 901 s. That bug makes attempts fail, and none had. It waited behind another team's tasks of 50 CPU seconds, on about a fifth of a core | Holds: done after 356 s, and no attempt failed |
| `json-rows-stall-coordinator` | Another team's insert took 4.4 s, where 1.5 s are allowed. `/ping` took at most 0.5 s, so the coordinator itself was not stalled | Holds: 0.7 s and 0.2 s |

### Those with no scene

| Scripts | Why | Then |
|---|---|---|
| `read-only-disk` | Its cluster never became healthy. For two minutes the coordinators' calls to etcd timed out, with seven clusters on three cores | Holds on a core of its own |
| `absent-annotation-keeps-purged-rows-readable`, `etcd-disk-from-before-restore` | Their clusters did not come up either. **The cause is not confirmed,** since they had deleted their logs. Crowding is likely, or a port that another cluster took | Both hold in a network of their own |
| `export-error-keeps-purged-entry` | Another program took a port that `medoid up` had chosen, and `up` said so | Holds there too |
| `delete-wedges-collection` | It waits for one segment for each partition, and [tablets have replaced those](recovery-location.md) | A copy without that wait holds. Deleting four fifths of the rows took the disks from 57% to 58% |
| `drain-outruns-seal` | It waits for three segments that lie only on the old machines | A copy that drains at the first segment holds. Its seal ended long before the drain did, so only `tests/data/test_drains.py` shows the race |
| `purge-revives-overwritten-entry` | Its second file replaces every row of the first, which is now refused | A copy with `--as-given` holds |
| `renamed-host-spins-for-ever` | It waits for the stage `leaf`, and its job now goes by challengers | A copy whose job has `routing="hash"`, and so has leaves, holds. One that waited for the challengers missed them |
| `replace-deletes-again-after-failover`, `save-as-drops-imported-entries`, `failed-save-blocks-job-of-same-id` | They wait for a half-written import to show | [Tests stand in for them](staged-imports.md) |
| `old-float32-column-filters-wrongly`, `old-release-ruins-backups`, `upgraded-empty-disks-undo-purge` | They need the programs of 0.1.0 or 0.2.0 | Not run |

After the first 60 scripts, the logs of the processes that scripts start by hand were kept by hard links. None of those 472 logs has a traceback.

### Bad input

A purge of a list with `user-001 ` in it was refused for the space, where the case expects to hear that the IDs matched nothing. Naming the space is the more useful, since it says what to mend.
But the message did not say that the rows were still there, which matters most to someone who must erase them. It now begins "nothing was deleted".

Five small files were saved again in 217 ways, as spreadsheets and people do: rows in CSV, in a CSV with a column for each value, and in JSON lines, and lists of IDs in text and CSV.
No vector was misread. Each of the 36 refusals names its cause. Dates and numbers in local spellings stay text, in CSV with a note.
Serial dates are read as the integers that they are. A list's IDs keep the spaces at their ends, and a delete that would miss rows for that is refused.
Three crashes under an ASCII locale were in the script that printed the values. The command itself read the CSV rows there.

### The 24 expected failures

One has been fixed: a match's CSV answer that fits two collections is now refused until it is linked. The others were sorted into open bugs and [limits](../docs/limits.md).
A limit is what no program could tell from its input, what lies beyond the promised faults and cannot be mended, or a stated cost in quality. The one in `test_bursts.py` is on neither page, since it makes bare calls to etcd that no request can.
