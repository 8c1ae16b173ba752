# Wide collections kept four times their team's quota in the catalog

- **Found by** a model testing the guards (`wide-collections-pass-quota`).
- **Showed** as 100 MiB in the catalog for a quota of 24 MiB.
- **Cause.** A collection counted as 256 KiB whatever its schema.
- **Fix.** It counts as its two records if those are larger: at creation, when an insert widens it, and in the steward's count.
- **Test.** `tests/data/test_meant.py`.
- **Cost.** None.
- **Tried.** Nothing that failed.
