# A read token chose the rows of a teammate's saved match

- **Found by** a tester of access (a model).
- **Showed** as an annotation that named the reader's row, while the writer's piece was refused.
- **Cause.** A job's pieces needed only the role `read`, whatever the job would do with them.
- **Fix.** A piece needs the role that its job's submission needed.
- **Test.** `test_a_read_token_sends_no_rows_to_a_job_that_saves` in `tests/transfers/test_later_steps.py`.
- **Cost.** None.
