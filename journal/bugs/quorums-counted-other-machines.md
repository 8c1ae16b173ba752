# The machines that vouch and those that a restore tells did not always meet

- **Found by** checking the claim in [generations.md](../generations.md#who-can-vouch-for-a-catalog) line by line. The sizes were right. But two quorums meet only if they are drawn from one set.
- **Would show** as a write that a lost catalog acknowledges after a restore which exited 0 with no option.

| Gap | Fix |
|---|---|
| The lost catalog counted its present members, and the restore those on the last roll. Machines that joined since, or came back empty, could vouch | Each roll is committed with an *electorate*: its machines and their disks. Enough of those must agree as well |
| A coordinator that was started without `--recovery` asked a sixteenth, while the restore, which had the location, told a third | The electorate says whether there is a location |
| A machine whose ports refused connections counted as stopped. It can be started again | It counts as untold |
| A node that had listed its files counted as told, though it might be silent a moment later | The restore counts again after it has told them |

With no location a restore now [tells every machine](restore-trusts-old-witnesses.md), so any two would do. The sixteenth is slack for `--skip-lost`.
A lost catalog cannot give itself a new electorate either. That takes a roll, which goes to the location after a check of the generation, or else to a disk of the old electorate, which refuses it.

- **Tests.** In `tests/data/test_generations.py`: `test_machines_vouch_as_a_restore_would_count_them` and `test_a_restore_leaves_too_few_machines_untold_to_vouch_for_the_lost_catalog`.
- **Cost.** One more read of etcd each time that the machines are asked. If many disks are replaced while the location is out of reach, writes wait for the location.
  The electorate is recorded only once the upgrade from 0.5.0 is finished, since that release would let it go stale.

## What is left, and why

Each of these takes an operator's act: `restore --skip-lost` with enough machines untold, `abandon`, `nodes remove --not-restored` sent to the lost catalog itself, or old images of the disks or the location put back under it.
The first two commands say so, and the restore's reply has `fenced`.

No design can close them. A catalog that is cut off together with those machines receives the same messages whether the others are dead or have been restored.
If it stops in the second history it stops in the first, and then no machine may ever fail.
