# A backup over 256 MiB could not be restored

- **Found by** a model testing the operator's tools (`large-backup-cannot-be-restored`).
- **Showed** as exit 2 from `restore`, for a file that `backup` had counted as saved.
- **Cause.** The route had the general limit on bodies.
- **Fix.** It takes 64 GiB, eight times etcd's largest advised catalog.
- **Test.** `tests/data/test_restore_guards.py`, the first.
- **Cost.** An admin's restore holds several times the file in a coordinator's memory.
