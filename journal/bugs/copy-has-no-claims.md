# In a copy, another file of the same name replaced rows unasked

- **Found by** reading the code (a lead with no script).
- **Showed** in a test: `--id-from-path` took for a copy a file that its original refused.
- **Cause.** A copy took the rows, and not the records of the files that their IDs were made from.
- **Fix.** The coordinator copies the claims before the copy's import begins. A name that changed hands after the snapshot gets a content that no file
  has, so every file needs `--replace` there. Copies that 0.3.0 made, imported exports and imports of 0.2.0 have no claims. So when a file that was never
  claimed begins, the collection is sealed, and each partition's node looks through its live IDs. A file whose name any of them has needs `--replace`.
  While a node of 0.3.0 is left, the coordinator fetches the keys and looks itself.
- **Tried.** Looking up 64 of the IDs. That missed rows that were few or not yet sealed, and imports of over 10,000 files.
- **Test.** `tests/client/test_replacing.py`.
- **Cost.** The claims count against the copy's owner. An import of new names first has every partition's keys read, as a seal does, and waits if some are out of reach.
  Where there are no claims, the same file needs `--replace` too.
