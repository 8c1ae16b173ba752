# Two URLs that differed only in their query counted as one mended file

- **Found by** a model testing the fixes to files and imports.
- **Showed** as 500 rows in place of an unfinished import's 2,000, without `--replace`.
- **Cause.** An equal description of the input meant "mended", and descriptions hide queries and users.
- **Fix.** One with a hidden part never does.
- **Test.** `tests/client/test_replacing.py`.
- **Cost.** A mended file behind such a URL needs `--replace`.
