# `--skip-known` keeps a withdrawn correction if its file was last imported by itself

This bug is open.

- **Found by** a tester of imports (a model).
- **Shows** when a file of corrections is imported by itself, and later drops a correction. `--skip-known` on its folder exits 0, and the collection keeps a vector that no file has.
- **Cause.** `readers/planning.py` notes which rows a file corrects only among the files of one command. `readers/corrections.py` takes a version with no such marks for one that corrected nothing. So the same holds for all that 0.7.0 imported.
- **Way round.** Insert the row's earlier version, or import the folder without the option.
- **Why it is not fixed.** A file that is read by itself has nothing to be compared with, so the marks would have to come from the collection. It was found too late for that.
- **Test.** `test_a_withdrawal_is_seen_however_the_corrections_were_imported` in `tests/transfers/test_passed_files.py`. Its case `alone` is expected to fail.
