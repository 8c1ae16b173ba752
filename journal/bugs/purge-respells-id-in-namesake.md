# A purge of the text ID "20.0" erased row 20 from a dropped namesake

- **Found by** a model testing purges and restores (`purge-respells-id-in-namesake`).
- **Showed** as `matched 0`, and a restore that lacked row 20.
- **Cause.** The IDs were turned into the namesake's type as an import's are, which takes `20.0` for 20.
- **Fix.** Only text that is exactly how the integer prints is taken for it.
- **Test.** `tests/data/test_purge_reach.py`: `test_a_purge_does_not_respell_an_id_for_a_dropped_collection`.
- **Cost.** None.
