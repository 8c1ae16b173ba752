# `accept-loss` deleted a later import's rows

- **Found by** a reader of the code (a model).
- **How it showed.** A delete of `--replace` was lost, before or after its seal. A row that a later import had written, and that the delete would have spared, was gone.
- **Cause.** The delete that stands in for a lost write had no origin, and a fallback noted none.
- **Fix.** It has the lost write's origin. The report counts its rows by a seal that is not published.
- **Test.** `test_a_lost_delete_of_an_import_spares_a_later_ones_rows`.
- **Cost.** That seal, for each such write.
