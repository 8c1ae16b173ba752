# An import that a client of 0.5.0 begins is neither ordered nor barred

- **Found by** a tester of imports (a model). Release 0.5.0 has it too.
- **Shows** in two ways. When resumed, such an import writes IDs that were purged meanwhile. And if it copies one file of a stopped import, the corrections that the stopped one had written do not come back.
- **Cause.** [Bars](purge-refused-beside-stopped-import.md) and [repeats](excerpt-undoes-landed-corrections.md) apply to imports with a plan, and that client sends none.
- **Why it is open.** No fix was built. A plan is what tells an import of files from a program's import in parts, which must not lose rows to a bar: a later part may rightly write a purged ID again.
  Whether a part is an excerpt depends on its file, and that client does not say which file a part is from. Refusing its imports would break programs that follow the docs of 0.5.0.
- **Tests.** `test_an_import_by_a_client_of_0_5_is_barred_too` in `tests/transfers/test_bars.py`, and `test_corrections_take_effect_after_a_copy_by_a_client_of_0_5` in `tests/transfers/test_overlapping_runs.py`. Both are expected to fail. They use today's client without its plan.
- **Closed in 0.7.0** by [staged imports](../staged-imports.md). Order and bars no longer depend on a plan. An earlier client's import gets its turn when it begins.
