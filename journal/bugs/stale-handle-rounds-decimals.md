# `insert` rounds a long decimal if its handle is older than the attribute

- **Found by** a tester of the clients (a model).
- **Shows** as 1234567890123456768 in an int64 attribute that was sent 1234567890123456789.
- **Cause.** The client checked the rows by the schema that it remembered, where a new attribute of decimals is float64.
- **Fix.** It reads the schema again before it sends decimals for an attribute that it does not know.
- **Test.** `tests/cluster/test_changed_names.py`.
- **Cost.** One more request for such an insert.

The attribute can still be made by another writer between that read and the write. The decimals are then rounded as those of a new attribute are.
