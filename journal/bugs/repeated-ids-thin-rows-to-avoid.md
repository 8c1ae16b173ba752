# Rows of a set were dropped if their IDs repeated

- **Found by** a tester of outside sets (a model).
- **Showed** as 10 of 20 picks that were exact copies of rows in the file to avoid.
- **Cause.** A set's files kept the last row of each ID, as an import does. A table in memory kept all.
- **Fix.** An outside set keeps every row. The first try did so for `match --against` too, and failed the test of an earlier bug: a match names its rows by their IDs, so there a corrected row still replaces the old one.
- **Test.** `test_rows_of_a_set_count_although_their_ids_repeat` in `tests/client/test_which_ids.py`.
- **Cost.** A corrected row of a set now counts beside its old version.
