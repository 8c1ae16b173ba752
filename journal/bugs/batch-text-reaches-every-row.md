# A short text at the top of a JSON batch is copied into every row

- **Found by** a review of the known issues (a model).
- **Showed** if that text is about one row and does not name it. That row's purge then leaves it in the others.
- **Cause.** A text of up to 256 characters at the top holds for all the batch's rows, as `"split": "test"` must.
- **Open.** `"source": "Ann's album"` may be about one picture or all, in the same bytes. Sharing nothing would drop documented attributes, and sharing only single words would drop `"license": "CC BY"` and still copy a name.
  The import names the attribute, and `--attributes` leaves it out. The test is expected to fail.
- **Test.** `test_a_text_about_one_row_of_a_batch_stays_out_of_the_others` in `tests/readers/test_whole_input.py`.
