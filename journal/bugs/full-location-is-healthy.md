# `status` was healthy while the recovery location was full

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** Every purge and backup was refused for the location, and `status` exited 0.
- **Cause.** The check only read the location's mark, and a full disk reads well.
- **Fix.** `Location` remembers the size of any write that has failed. From then on the check writes a trial file of that size, and `status` names the fault until that passes. This covers rolls, backups and generations, and a mount that has become read-only too.
- **Not chosen:** a small trial write at every check. A bucket charges for each, and a few bytes may fit where a roll does not.
- **Test.** `test_one_that_refuses_writes_is_named_until_it_takes_them_again`.
- **Cost.** None while the location is sound. A full location shows only once something has tried to write to it.
