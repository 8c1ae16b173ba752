# The brake on new collections also counted those that existed (fixed)

- **Found by** a tester (a model), by reading.
- **Showed** as 429 in place of "exists already" after 20 calls. Workers that each try to create one shared collection got an answer every 1.5 s, and the team could make no other meanwhile.
- **Cause.** The call was counted before anything was looked up.
- **Fix.** Only a name that no collection has is counted.
- **Test.** `test_asking_for_a_collection_that_exists_is_not_slowed` in tests/operations/test_teams.py.
- **Left.** Collections that an import by the nodes or `--save-as` makes are not counted. Only the limits on unfinished work and the catalog's quota bound them.
