# `--skip-known` refuses a sorted file of corrections that has only gained rows

This bug is open. It came with the check for withdrawn corrections in 0.8.0.

- **Found by** a tester of imports (a model).
- **Shows** as a refusal, although the file withdraws nothing. The message's first advice is to leave the option out, which reads all known files again and so undoes later edits, deletes and purges of their rows.
- **Cause.** `_begins_with` in `readers/corrections.py` needs the earlier corrections to be the first of the new ones.
- **Way round.** Append new corrections, or import that file by itself first.
- **Why it is not fixed.** The stored marks cannot show that one set of IDs is within another, and it was found too late to change them.
- **Test.** `test_corrections_that_only_grow_are_imported` in `tests/transfers/test_passed_files.py`. Its case `sorted` is expected to fail.
