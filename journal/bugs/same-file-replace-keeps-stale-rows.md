# Importing the same file with `--replace` kept rows that 0.3.0 had numbered wrongly

- **Found by** a model testing the fixes to files and imports.
- **Showed** as 7 rows for a file of 6, after the changelog's own remedy.
- **Cause.** Only a claim with other content made rows outdated.
- **Fix.** So does a claim with no count of rows, as all of 0.3.0's are.
- **Test.** `tests/client/test_replacing.py`.
- **Cost.** Each such replacement reads the whole collection once.
