# A purge starves while its ID is rewritten

- **Found by** a tester of the fixes to late writes (a model).
- **Shows** as `Unavailable` after 60 s, also for an insert with a new attribute.
- **Cause.** A write is now refused if its IDs were written since its sender last heard. These two may not yield to the later write, and the client sleeps after it has learnt the revision.
- **Open.** No fix has been tried, and there is no test yet.
