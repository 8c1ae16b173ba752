# A file of corrections that was named last lost

- **Found by** a model testing the clients (`file-named-last-loses`).
- **Showed** as 0 of 100 corrections standing.
- **Cause.** A repeated file kept its first place.
- **Fix.** It keeps its last, and files are compared with their folders' links resolved.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** None that was noticed.
- **Tried.** Also reading once what a single folder holds twice by a link. That is documented as refused, and stays so.
