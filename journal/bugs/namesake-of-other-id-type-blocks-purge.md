# A namesake with integer IDs blocked the purge of text IDs

- **Found by** a tester of purges and backups (a model).
- **Showed** as exit 2 with and without `--dropped`, while a result and an annotation served the ID.
- **Cause.** IDs were cast to the present collection's type, and the stand-in for dropped ones was withheld while the team had that name.
- **Fix.** The stand-in is always there. Its purge notes the present collection, and spares its backups and annotations. A drop records the type of its IDs.
- **Test.** `tests/data/test_purge_lineage.py`: `test_dropped_collections_are_purged_alone_beside_a_namesake_with_other_ids`.
- **Cost.** One more field in a purge's record.
- **Not chosen.** Only offering the stand-in. Its purge of "7" would take row 7 from the present collection's backups and annotations, and leave the row itself.
