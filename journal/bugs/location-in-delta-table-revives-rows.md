# A location inside a Delta table, and named URLs, brought deleted rows back

- **Found by** a tester of files and annotations (a model).
- **Showed** as 10 of 10 deleted rows in the collection, with exit 0.
- **Cause.** A node took a folder that it may not read for one with no log. URLs that were named one by one were not checked at all.
- **Fix.** Every file is checked. Above its location, a node asks only whether the logs' fixed names are there, in the folders above a file that it may read. So a team learns one thing, that its own files are in a table.
  Delta's log is now read on any protocol, so current files may be named as URLs too.
- **Considered.** Checking in the client leaves out HTTP callers, and checking when a location is allowed misses a later table. Reading the pages above a named URL, as for a pattern, would crawl a whole hub's list of data sets.
- **Left.** A signed URL, a server that shows no folders, and credentials that end at the location give no way to see a log. On a web server, nodes leave their location only for files in a folder such as `day=1`.
- **Test.** `test_a_location_inside_a_table_brings_no_deleted_rows` in `tests/transfers/test_logged_tables.py`.
- **Cost.** Three or four questions for each folder above such files. A web server that fails on them delays named URLs by 15 s. An Iceberg table's named URLs need `--as-given`.
