# A folder with one misspelt list seemed to have purged nothing

- **Found by** a tester of purges (a model). It was never released.
- **Showed** as "it purged nothing" after the folder's name, when the lists could not be tried first. The rows of the other lists were gone for good.
- **Cause.** "It" meant the one list, and the message was silent on the others.
- **Fix.** The message says that their rows have been purged.
- **Test.** `test_each_list_that_could_not_be_tried_must_name_a_row_before_it_counts_as_purged` in tests/data/test_purge_records.py.
- **Cost.** None.
