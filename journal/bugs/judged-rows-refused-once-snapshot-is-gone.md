# Judged rows were refused once the judged snapshot had gone

- **Found by** a tester of the core (a model).
- **Showed** as a kept job that could not be run again.
- **Cause.** The check fell back on a later epoch, and counted what had been deleted since.
- **Fix.** Merges keep the judged epoch for as long as the parent has an earlier snapshot.
- **Test.** `tests/cluster/test_changes.py`: `test_an_earlier_snapshot_stays_readable_once_the_judged_one_has_gone`.
- **Cost.** That epoch's outdated rows stay on disk so long. See [the design](../what-has-changed.md).
