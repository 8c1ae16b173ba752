# A Lance branch in a location was refused

- **Found by** a tester of the connectors (a model).
- **Showed** as exit 2, and the client did not step in.
- **Cause.** The nodes open a private folder of links, from which Lance cannot find the branch's table.
- **Fix.** They leave it to the client, as they do any table with files in other folders. Giving the private folder the table's whole path was not enough, since Lance also reads the list of branches.
- **Test.** `test_a_branch_of_lance_in_a_location` in `tests/transfers/test_table_histories.py`.
- **Cost.** A branch on a disk cannot be imported with `--detach`.
