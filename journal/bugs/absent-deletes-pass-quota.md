# Deletes of absent IDs took any amount of room

- **Found by** a tester (a model).
- **Showed** as 357 MiB on the disks under `team set --disk 32M`.
- **Cause.** Deletes were admitted as free, so that a team at its quota can make room. But while an import is open, every deleted ID is kept, since the import may bring it.
- **Fix.** While one is open, a delete counts as its IDs. If the team lacks that room, the IDs are looked up, and only the absent ones count, less what the others free. Purges stay exempt.
- **Test.** `tests/operations/test_kept_deletes.py`.
- **Cost.** One more read of the catalog for each delete in a collection that has had an import. At the quota, also a seal and a search.
- **Set aside.** Abandoning the import, which would throw a user's work away.
