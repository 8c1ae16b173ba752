# Two runs on a growing folder lost the new file's corrections

- **Found by** a tester of imports (a model).
- **Showed** when a folder gained a file of corrections, and the command was run again while its first transfer still wrote. Both succeeded, the corrections were gone, and their file was known from then on.
- **Cause.** Runs were tied together only if they had the same files. The first run wrote over the corrections, and the second's own copy of the first file ranks below them, so it changed nothing.
- **The first fix** made a transfer wait for an earlier, begun transfer of the same command. Nothing waited if a client read for either run, or if the commands differed. It stays, since it saves writing the files twice.
- **Fix.** The rule by which a higher part wins now spans all imports of files: a row is void if an import that began later has written its ID (`storage/part_origins.py`).
  So two imports leave the same rows whether they overlap, are resumed, or run one after the other, and nobody waits for a client that may be dead.
- **Beginning in turn.** That order is right only if the beginnings are in order. So an import that has written nothing gives up its number and looks at its files again, at most three times, in two cases:
  - It shares a file with one that began while it was being prepared, and the later of the two lacks some files of the earlier. The later may have listed them first.
  - It had stopped, and another began before it was run again. Otherwise a command that was refused for its quota last week would now succeed and change nothing.
- **Beside it.** A finished import now closes an earlier run on its paths also if the nodes read for one and a client for the other. Otherwise a file that was put back would resume that run, and lose.
- **Set aside.** A fence on the earlier import must be lifted if the later one fails. Ranking all imports, also those that a program sends in parts over HTTP, would change what the manual promises for them.
- **Left.** Imports that begin before the upgrade from 0.5.0 is finished have no plan, and rank as they did.
- **Tests.** `tests/transfers/test_overlapping_runs.py`, and the model in `tests/storage/test_versions.py`. That model first failed because it took an insert for a part of the series.
  The tester's script stops with "the runs did not overlap", since its second transfer waits and then passes over the first file.
- **Cost.** One bit of each row's origin, and one more request in a client's import. While an import is unfinished, the replaced and deleted rows of later ones leave their keys behind too.
- **It led to** [lost corrections](resumed-import-drops-own-corrections.md) and [a failing first run](rerun-fails-first-run.md), and had gaps for [a purge](purged-correction-comes-back-stale.md) and [a slow examination](slow-examination-undoes-later-import.md).
