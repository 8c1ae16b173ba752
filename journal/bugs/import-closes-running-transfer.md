# An import closed a running transfer of the same vectors with other metadata

- **Found by** a developer of imports (a model), who reran a tester's script.
- **Showed** as a transfer that failed with "it has been abandoned", and whose rows were never written.
- **Cause.** An import closes the earlier ones of its paths that have no more rows than it has replaced, as runs from before the files were mended. One that had written nothing yet always passed for such a run.
- **Fix.** It leaves alone the import of a running transfer whose metadata or columns differ. The same rule [decides which transfers it waits for](later-transfer-begins-first.md).
- **Set aside.** The metadata and attributes could be part of an import's description. But a run that stopped because of wrong ones would then hold off snapshots after its rerun had succeeded.
- **Test.** `tests/transfers/test_overlapping_runs.py`: `test_a_transfer_outlasts_a_later_import_of_its_paths_with_other_metadata`.
- **Cost.** One more look at the transfers for each import that would be closed.
- **Left.** The cluster cannot tell a slow client from one that has stopped, so a client's import is still closed, and fails with an error. The next test shows that, and is expected to fail. A client sees only its own team's transfers.
- **Closed in 0.7.0** by [staged imports](../staged-imports.md). No import closes another.
