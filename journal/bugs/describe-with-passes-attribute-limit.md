# `describe --with` counted all columns against one limit

- **Found by** a tester (a model).
- **Showed** as a 413 for a collection of 200 attributes with an annotation of 100.
- **Cause.** The types were taken by a function that also checks a collection's limit.
- **Fix.** They are taken a column at a time.
- **Test.** `tests/client/test_ordinary_calls.py`, `test_describe_takes_more_columns_than_one_collection_may_have`.
- **Cost.** None.
