# After an accepted loss, a resumed import wrote rows that had been deleted

- **Found by** a tester of the operator's tools (a model).
- **Showed** as 10 of 10 deleted rows served, after `accept-loss` had reported no lost row.
- **Cause.** The checksum of the live rows was taken as proof that nothing was lost. A tombstone that hides no row is not in it.
- **Fix.** Imports are stopped unless the loss is known to have taken no write. That covers a layout that is found again by its checksum, too.
- **Test.** `test_a_lost_delete_of_absent_ids_stops_the_import_that_it_kept_out` in `tests/data/test_loss_consequences.py`.
- **Cost.** More imports must start anew after a loss.
