# An import closed another whose URL differed only in its user

- **Found by** reading the code (a lead with no script).
- **Showed** in a test: the unfinished import was abandoned as an earlier run on the same input, and so no longer held off snapshots.
- **Cause.** Descriptions hide a URL's user and query, and the importer allowed only for the query.
- **Fix.** A description with any hidden part closes no other import, as in [other-query-counts-as-mended](other-query-counts-as-mended.md).
- **Test.** `tests/client/test_replacing.py`.
- **Cost.** After mending a file behind such a URL, abandon the earlier import by hand. The new one names it.
