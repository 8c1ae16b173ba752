# A pattern over HTTP passed over links such as `a.parquet?download=true`

- **Found by** a model testing the fixes to files, as a lead with no script.
- **Showed** in a test: `*.parquet` read only the files with plain links, and nothing under a folder linked as `e/?C=N`.
- **Cause.** The pattern was matched against the link with its query, and only a link that ended in a slash was a folder.
- **Fix.** A link is matched without its query too, and fetched with it. If the file also has a plain link, that one is read, and the others are named as left out.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** A file with several queries and no plain link is refused, since they may be views of one file, or versions.
