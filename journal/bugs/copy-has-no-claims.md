# In a copy, another file of the same name replaced rows unasked

- **Found by** reading the code (a lead with no script).
- **Showed** in a test: `--id-from-path` took for a copy a file that its original refused.
- **Cause.** A copy took the rows, and not the records of the files that their IDs were made from.
- **Fix.** The coordinator copies the claims before the copy's import begins. A name that changed hands after the snapshot gets a content that no file
  has, so every file needs `--replace` there. Copies that 0.3.0 made, and imported exports, have plain IDs, which any write replaces.
- **Test.** `tests/client/test_replacing.py`.
- **Cost.** The claims count against the copy's owner.
