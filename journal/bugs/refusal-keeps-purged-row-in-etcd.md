# A refusal left a row in etcd

- **Found by** a tester of purges and backups (a model).
- **Showed** as an ID and a date of birth in etcd's files after their purge.
- **Cause.** A refusal is recorded as its request's answer, and two refusals of a job's submission quote rows.
- **Fix.** No refusal with status 400 is recorded with its text, on any route. Each copy of a request runs anyway, and answers with its own refusal.
- **Test.** `tests/data/test_purge_lineage.py`: `test_a_refusal_that_quotes_a_row_is_not_recorded_in_etcd`.
- **Cost.** A copy that does not meet the fault itself is told only that an earlier copy was refused.
- **Not chosen.** Marking the quotation in each message. It would have to cross from the nodes, and the next message would forget it.
