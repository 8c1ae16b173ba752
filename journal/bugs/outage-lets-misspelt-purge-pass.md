# A misspelt purge passes during an outage

- **Found by** a tester of the fixes to purges (a model).
- **Shows** as exit 0, also for every repeat on a healthy cluster.
- **Cause.** The client skips the check of each list if the dry run fails, and a list is remembered before any ID has matched.
- **Open.** No fix has been tried, and there is no test yet. The next step is to remember a list only once it has matched.
