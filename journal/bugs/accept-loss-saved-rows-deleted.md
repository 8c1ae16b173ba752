# Garbage collection deleted rows that `accept-loss` had just saved

It came with the [fallbacks](seal-takes-third-copy-away.md).

- **Found by** a tester of that fix (a model).
- **How it showed.** `accept-loss` saved the older rows from the third disk. A second later, in up to half of the collections, their only copy was deleted.
- **Cause.** One transaction lists the kept files again and releases the fallback. The steward went by a listing from before it and by fallbacks from after it, so neither named the files.
- **Fix.** No segment of a collection is deleted in a round in which its loss was accepted, or its fallback has gone. That also covers a lost layout that is found again.
- **Test.** `test_what_is_saved_in_the_middle_of_the_stewards_round_is_not_collected`.
- **Cost.** One more read in each round, and kept files go a round later.
