# A lost catalog acknowledged an import, and described old rows

- **Found by** a tester (a model). The `--save-as` case came from reading the code.
- **Showed.** A catalog ran on with two of five machines and no recovery location, while the other three restored it. An import by the nodes then exited 0, and no served catalog had the rows.
  `describe` gave a "fresh" snapshot without the writes that the restored catalog had acknowledged.
- **Cause.** The coordinator asked whether its catalog is current only for methods other than GET. But long work is acknowledged by the GET that polls it, and some GETs take a snapshot.
- **Fix.** `Call.confirm` asks the same witnesses as a change does. It runs after any read that shows an import by the nodes or a `--save-as` job as done: the single record, the lists, the result and a cancel that came too late.
  It also runs for a purge's state, for the known files, and before any read that takes a fresh snapshot of a collection or an annotation. Streams ask before their first byte.
- **Test.** `tests/data/test_reads_in_doubt.py`.
- **Cost.** Those reads wait for one call to the location if the last word is over 2 s old, and get 503 while neither it nor enough machines answer. This was not timed.

## Not chosen

- **Confirming every GET.** A client reads a collection's record before it runs a job on a named snapshot, so that would undo [jobs that need no witness](../generations.md#jobs-that-need-no-witness).
- **Comparing the generation in each commit.** The lost catalog's etcd never hears of the restore, so it has nothing to compare with. Asking before the last commit is not enough either, since the restore can come between that and the poll.
  A commit in a lost catalog does no harm until somebody is told of it.
