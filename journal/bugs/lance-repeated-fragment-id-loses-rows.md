# Two fragments with one ID lost the second one's rows

- **Found by** a tester of the connectors (a model).
- **Showed** as 20 of 30 rows, with the others deleted from the collection, and exit 0.
- **Cause.** A piece found its fragment again by the ID, which earlier releases of Lance let repeat. The client did not check what it found.
- **Fix.** A client holds each fragment by its place, and checks it as the nodes do. The nodes leave such a table to the client.
- **Test.** `test_two_fragments_with_one_id` in `tests/readers/test_table_histories.py`, `test_two_fragments_with_one_id_delete_nothing` in `tests/transfers/test_table_histories.py`.
- **Cost.** Such a table cannot be imported with `--detach`.
