# A short text at the top of a JSON batch is copied into every row

- **Found by** a review of the known issues (a model).
- **Showed** if that text is about one row and does not name it. That row's purge then leaves it in the others.
- **Cause.** A text of up to 256 characters at the top holds for all the batch's rows, as `"split": "test"` must.
- **Was open.** `"source": "Ann's album"` may be about one picture or all, in the same bytes. Sharing nothing would drop documented attributes, and sharing only single words would drop `"license": "CC BY"` and still copy a name.
  The import names the attribute, and `--attributes` leaves it out.
- **Test.** `test_a_text_about_one_row_of_a_batch_stays_out_of_the_others` in `tests/readers/test_whole_input.py`.
- **Closed** in 0.7.0. No single value reaches the rows unless `--attributes` names it ([why](../guessing-only-to-refuse.md)).
