# Printed picks under the name `.txt` deleted nothing

- **Found by** a tester of files and annotations (a model).
- **Showed** as exit 0 with all 40 rows left.
- **Cause.** Each line of the CSV was taken for one text ID.
- **Fix.** A text whose first line is a header with a column `id` is refused, as JSON under that name is. The same holds for a pipe.
- **Test.** `test_a_table_under_the_name_of_a_text_is_refused` in `tests/readers/test_meant_ids.py`.
- **Cost.** A list whose first ID reads like `id,lang` needs another format.
