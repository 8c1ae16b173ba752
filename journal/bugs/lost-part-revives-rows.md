# The rerun of an import that had lost a part undid later writes

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** Rows of an acknowledged part were deleted and corrected, and the part was lost before its seal. The rerun that `accept-loss` asked for exited 0, and undid those writes.
- **Cause.** The part's receipt was forgotten, so it landed anew after them.
- **Fix.** If any write of another follows the lost part, the import cannot be resumed, as after [the loss of sealed rows](import-after-loss-revives-rows.md). A part's IDs are not noted, so nothing tells whether that write touched them.
- **Test.** `test_a_lost_part_is_not_sent_again_over_later_writes`.
- **Cost.** Such an import must be abandoned and run anew.
