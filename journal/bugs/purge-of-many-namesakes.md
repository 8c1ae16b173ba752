# A purge with over 30 dropped namesakes waited for the newest backups

- **Found by** a model reading the purge of namesakes, as a lead that it waits for ever. It has no script.
- **Showed** as a purge that names backups and waits for them. It takes 31 kept backups, each with another collection of one name. It does end when those are released.
- **Cause.** A purge reaches 30 namesakes, since each needs its own records and its own copy of the IDs. It took the oldest, and backups are released oldest first, so the wait ended only when all had gone.
- **Fix.** It takes the newest 30. With 31, releasing the oldest backup ends it. The limit is now in the manual.
- **Test.** `tests/data/test_purge_namesakes.py`, with a limit of one. It was also run once at the real limit.
- **Cost.** None.
