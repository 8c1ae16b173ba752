# A late delete took away the rows of an import that started after it

- **Found by** a tester (a model).
- **Showed** as an import that exited 0 while its rows gave way to a delete, whose sender had given it up before the import began. A late insert or purge did the same.
- **Cause.** A write bears the turn of the last import that had started when it is committed. The write leader refused a late write only for IDs that parts had already written.
- **Fix.** A turn passes the write leader as a write of every ID ([the design](../order-of-starts.md)). So does the turn of an annotation's update.
- **Tests.** In `tests/transfers/test_late_starts.py`, the first three tests. `tests/search/loading.py` finds it too.
- **Cost.** A write that crosses an import's start is sent twice. An import's start waits for the writes that have been told to ask anew, and other writes wait behind it. That is a round trip as a rule, 2 s if the sender has gone, and twice the upload's time for a slow one.
