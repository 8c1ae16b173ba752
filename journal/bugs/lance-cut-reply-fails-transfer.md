# A cut reply ended the transfer of a Lance table

- **Found by** a tester of the connectors (a model).
- **Showed** as exit 2 while a store dropped connections for five seconds.
- **Cause.** Only an error with the word "retries" could pass.
- **Fix.** Any failure of a store may pass unless it is a refusal. Lance gives these only as text, so the text is still what tells.
- **Test.** `test_lances_failure_may_pass_unless_the_store_refused` in `tests/readers/test_tables_in_buckets.py`, `test_a_damaged_fragment_in_a_bucket_is_no_outage` in `tests/readers/test_tables_in_buckets.py`.
- **Cost.** A refusal in unknown words exits 3, and not 2.
