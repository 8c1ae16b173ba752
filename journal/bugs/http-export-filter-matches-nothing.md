# Over HTTP, an export of no rows was still a success

- **Found by** a tester of the interfaces (a model).
- **Showed** as 200 and an empty Parquet file for `split = 'Test'`. `select --exclude` then took that file, and picked the test rows.
- **Cause.** [The first fix](export-filter-matches-nothing.md) missed the third path. Another fix had made every empty Parquet file a sure list, which 0.5.0 refused.
- **Fix.** The route sends nothing until a row has passed, and refuses if none does. One partition may still be empty, and such a file does not pass as a list by itself.
- **Considered.** Refusing in `.../rows` too. Programs ask it whether any row passes, and its empty reply is no list.
- **Test.** `test_an_export_of_no_row_is_refused_over_http_and_a_part_of_one_is_no_list`.
- **Cost.** The reply's headers wait for the first row that passes.
