# A generator of IDs became an empty list

- **Found by** a model checking public reports of other tools' bugs (`iterator-of-wide-ids`).
- **Showed** as a delete or purge that did nothing and succeeded.
- **Cause.** Arrow drained the iterator and overflowed; the retry as uint64 found it empty.
- **Fix.** `rows/values.py` reads any iterable once, into a list.
- **Test.** `tests/rows/test_values.py`, `tests/client/test_whole_calls.py`.
- **Cost.** None that was noticed.
