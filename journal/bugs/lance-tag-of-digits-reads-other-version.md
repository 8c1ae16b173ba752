# A Lance tag of digits was taken for a version

- **Found by** a tester of the clients (a model).
- **Showed** as an import of version 2 for the tag `2`, which deleted rows and exited 0. The tag `20260110` could not be read.
- **Cause.** Any digits were a number.
- **Fix.** Digits that name a tag are that tag. If they also name another version, they are refused, and a leading zero asks for the number. Trying tags first, as for Iceberg, would have made the same mistake the other way round.
- **Test.** `test_a_tag_of_digits` in `tests/readers/test_table_histories.py`, `test_a_tag_of_digits_is_not_taken_for_a_version` in `tests/transfers/test_table_histories.py`.
- **Cost.** One more request when a version is given.
