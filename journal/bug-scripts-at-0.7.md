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
