# A copy of an annotation ended in a message about vectors

- **Found by** a tester (a model).
- **Showed** as "a vector needs at least one value".
- **Cause.** `collection copy` tried to create a collection with no dimension.
- **Fix.** It says that this is an annotation, and how to copy its entries. The command exists to change the partitions, and an annotation has its parent's, so it still makes no copy.
- **Test.** `tests/client/test_ordinary_calls.py`, `test_a_copy_of_an_annotation_is_refused_as_such`.
- **Cost.** None.
