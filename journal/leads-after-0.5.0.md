# Leads that are still open after 0.5.0

Testers and authors of fixes (all models) left these. None is a confirmed bug, unless it says so.

## Suspicions

- A half-saved annotation acknowledges deletes, and `import abandon` may make it pass for whole.
- A 17th team that takes an automatic snapshot is not recorded. Letting go of one may break another team's running export.
- `--dropped` probably erases the live namesake's lists of bad rows too.
- Over plain FTP, two coordinators that first meet the recovery location together can overwrite each other's mark.
- Only drain, undrain, remove and drop commit their answer with the change. `in_batches` does not raise on a failed compare.
- Three small `coverage` jobs with `--min-gain` had 0.77 to 0.92 of greedy's value, in 0.5.0 too.
- A purge beside a slow import stalled once after its fix, at a load of 500.
- Not tried: late copies of create, drop, drain and submit; small, really full disks under the new rules for room; lost layouts; PyTorch's files; the limits on concurrent bodies.

## Tests that second readers found weaker

- `test_restore_no_location.py` no longer shows a purge known on 48 machines with the roll's holders away, nor the restore of a backup by 0.4.0.
- `test_purge_silence.py` no longer restores onto machines that the lost catalog never knew.
- `test_a_server_with_ranges_needs_no_room_on_the_disk` lacks a server with only a steady time.
- `test_no_layout_keeps_the_fingerprint_of_a_purged_row` tries the live layout only if the stepped steward seals first.

Most of the new cluster tests have run a few times, and not ten.
