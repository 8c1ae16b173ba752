# A purge of a dropped collection erases its live namesake's results

- **Found by** a tester of the fixes to purges (a model).
- **Shows** for a match against its export, and a job whose annotation was dropped since.
- **Cause.** `_sources` in steward/orphans.py goes by name and owner, and ignores the purge's `successor`. 0.5.0 refused such a purge.
- **Open.** No fix has been tried, and there is no test yet. A source needs the uid of the collection whose IDs it holds.
