# Tables were refused for a column's type

- **Found by** a tester of the connectors (a model).
- **Showed** as "cannot be read: extension" and the like, even with no attributes.
- **Cause.** Three steps knew only some types: making an empty batch, rebuilding Delta's extension types, and spelling out dictionaries.
- **Fix.** The first is made of nulls, the second drops the marks of a type that does not fit, and the third goes to any depth.
- **Test.** `test_types_inside_other_types` in `tests/readers/test_table_histories.py`.
- **Cost.** None.
