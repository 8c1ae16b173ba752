# A reader's jobs used up the owner's quota if the rows had many booleans

- **Found by** a model testing the latest fixes (`reader-uses-quota-with-flags`). It came with the fix of `reader-uses-quota-with-wide-rows`.
- **Showed** as a 413 for an owner with 6 MB of rows and no snapshot, who was charged 35 MB.
- **Cause.** A version's width counts four bytes for each cell's place in a sparse column, and a boolean in a full one takes a bit. The ledger
  took the live rows' widths from the files' real size to cap the readers' part, so little or nothing was left for them.
- **Fix.** That cap uses the least that the live rows can take: their widths without those places.
- **Test.** `tests/data/test_room.py`, with 100 booleans.
- **Cost.** What a reader keeps is still reckoned with the places. So beside other old rows it can be charged for more than it keeps, and the owner for less.
- **Not tried.** Scaling all widths to the files' size: one factor does not suit both booleans and long texts in one collection.
