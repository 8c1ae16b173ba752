# An import of over 10,000 files did not take back IDs that it replaced

- **Found by** a model testing the fixes to files and imports.
- **Showed** as a file that was half of one input and half of another, without `--replace`.
- **Cause.** The import's old claim on the whole prefix had the same content, so no new one was written, and a later claim on one file stayed in force.
- **Fix.** A claim is used again only if no other stands against it.
- **Test.** `tests/client/test_replacing.py`.
- **Cost.** None.
