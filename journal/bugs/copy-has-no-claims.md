# In a copy, another file of the same name replaced rows unasked

- **Found by** reading the code (a lead with no script).
- **Showed** in a test: `--id-from-path` took for a copy a file that its original refused.
- **Cause.** A copy took the rows, and not the records of the files that their IDs were made from.
- **Fix.** The coordinator copies the claims before the copy's import begins. A name that changed hands after the snapshot gets a content that no file
  has, so every file needs `--replace` there. Copies that 0.3.0 made, imported exports and imports of 0.2.0 have no claims. So 64 of the IDs of files that were never
  claimed are looked up, and if a row has one, those files need `--replace`.
- **Open.** The sample can miss, if most of those rows were deleted or few of many files clash, and is not taken for over 10,000 files. Looking up every ID would read
  the whole collection's keys for each import, and was not built. It has a test that is expected to fail.
- **Test.** `tests/client/test_replacing.py`.
- **Cost.** The claims count against the copy's owner. An import of new names reads the keys of up to 64 partitions first, and waits if those are out of reach.
  Where there are no claims, the same file needs `--replace` too.
