# A JSON list of objects gave attributes only where it had one entry

- **Found by** a tester of files and annotations (a model).
- **Showed** as pictures of two people that passed a filter against people.
- **Cause.** A list of one object was unwrapped, row by row, since services put their vector in one.
- **Fix.** Only lists, among which the vector is, are taken out of it. Its other fields are named as not stored, as from Parquet.
- **Considered.** Keeping the fields where every row of the input has one entry. The next import could then bring the same nulls.
- **Test.** `test_a_list_of_objects_gives_no_attribute_but_may_hold_the_vector` in `tests/readers/test_whole_input.py`.
- **Cost.** Attributes such as `data.index` are no longer stored.
