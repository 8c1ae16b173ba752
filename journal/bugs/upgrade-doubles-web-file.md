# `--replace` keeps the rows that 0.5.0 made from a web file

- **Found by** a tester of the fixes to remote stores (a model).
- **Shows** as 190 rows for a file of 90.
- **Cause.** IDs are now made from the decoded name, and the earlier claim is under the encoded one.
- **Open.** No fix has been tried, and there is no test yet. The next step is to take both claims.
