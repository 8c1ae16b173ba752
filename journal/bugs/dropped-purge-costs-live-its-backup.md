# A purge of a dropped collection keeps its live namesake out of a restore

- **Found by** a tester of the fixes to purges (a model).
- **Shows** as a released backup that is refused.
- **Cause.** `is_unmended` goes by the mark for the name, which knows no `successor`.
- **Open.** No fix has been tried, and there is no test yet.
