# A table with a log was read whole over HTTP, or if it held JSON or CSV

- **Found by** a model testing the clients (`logged-table-read-whole`).
- **Showed** as deleted rows that were imported.
- **Cause.** The log was looked for only beside Parquet files, and never on the web.
- **Fix.** It is looked for above any file named `part-*` too. On the web the pages of the folders above a pattern are read, since a server may answer any name.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** A few more requests for a pattern over HTTP. URLs that are named one by one get no note.
- **Tried.** Reading the site's front page too, which refused sound patterns where that page fails (`pattern-skips-folders` showed it). A table that is a whole site,
  with its files in plain subfolders, is therefore not noticed.
- **Since.** Local files that are named one by one are now checked too ([why](../which-files.md)).
