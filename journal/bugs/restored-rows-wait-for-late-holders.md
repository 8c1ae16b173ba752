# After `restore --skip-lost` a collection was unreadable while its listed holders were late

- **Found by** a model testing restores, as a lead: 40 s with three machines late. It has no script.
- **Cause.** The restored layout lists the holders of the backup's time. Repair gave silent holders their minute, even if all were silent and other nodes had the file.
- **Fix.** If no listed holder shows a file, repair does not wait for them.
- **Test.** `tests/data/test_purge_silence.py`: `test_a_restore_without_the_listed_holders_is_readable_from_other_copies`.
- **Cost.** Such a file may be copied though its holders are about to return.

A lead from the same runs, purges of 100 to 270 s under overload, was read and not reproduced. A purge takes about seven of the steward's rounds and the grace, and the steward
rests five times as long as a round took, up to 20 s. That accounts for the times, and was left as it is.
