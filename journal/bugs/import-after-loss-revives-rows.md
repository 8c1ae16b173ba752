# After an accepted loss, finishing an import brought deleted and purged rows back

- **Found by** a tester of the operator's tools (a model).
- **Showed** with exit 0, after the report had asked for that run.
- **Cause.** The rerun silently began a new import.
- **Fix.** It is refused, with the cause, until the import is abandoned. An import that had written nothing, or has lost only unsealed parts, still resumes.
- **Test.** `tests/data/test_losses.py`: the test of an import that has lost rows.
- **Cost.** One more command after a loss.
- **Set aside.** Writing only the lost rows again. The tombstones and later versions of those rows were lost with them, and a purge leaves none, so nothing says which of them may return.
