# A file on S3 that was listed and named was read twice

- **Found by** an earlier tester (a model).
- **Showed** as 500 points from 400 rows, and picks that do not exist.
- **Cause.** A file's equality included its time as text, and a listing and a HEAD spell the time zone differently.
- **Fix.** A file is its filesystem and its decoded, resolved path. Size and version only say whether it is unchanged.
- **Test.** `test_a_file_that_is_listed_and_named_is_read_once` in `tests/transfers/test_s3.py`.
- **Cost.** None.
