# A rerun started over once an insert had filled an empty column

- **Found by** a tester of imports (a model).
- **Showed** as an insert undone and a purged row back, after exit 0.
- **Cause.** The fingerprint covered a schema that depends on the collection's. A rerun also started over if other files had become known, if the least `--memory` had changed, or if the nodes followed a client or a client the nodes. An annotation's import had the same fault.
- **Fix.** An import is found by its files and options, and every run follows [the plan](../import-plans.md) that it began with.
- **Test.** `tests/transfers/test_reruns.py`: `test_it_resumes_after_an_insert_has_filled_an_empty_column` and the four after it; `tests/transfers/test_sequences.py`.
- **Cost.** The import's record has a schema, and is of format 6. One from 0.5.0 whose fingerprint differs must be abandoned first.
- **Set aside.** Dropping the schema from the fingerprint. The parts' digests would then differ, and the rerun be refused.
