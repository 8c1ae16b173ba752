# `--out` with a URL wrote over the command's own input

- **Found by** a tester of the clients (a model).
- **Showed** as embeddings on S3 that were replaced by verdicts, with exit 0.
- **Cause.** Inputs were compared with outputs only by inode.
- **Fix.** A file in a store is compared by its kind of store, host and tidied key, and a member of an archive by its archive.
- **Test.** `test_an_input_in_a_bucket_is_not_written_over` in `tests/transfers/test_s3.py`.
- **Cost.** None.
