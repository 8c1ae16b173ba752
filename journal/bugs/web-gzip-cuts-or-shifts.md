# A web server's gzip cut a list of IDs short, or shifted an array's rows

- **Found by** a model testing the clients (`web-gzip-cuts-or-shifts`).
- **Showed** as 274,686 of 400,000 IDs read, so that a purge left 313 of 1,000 rows, and as 2,000 vectors each stored under the next row's ID.
- **Cause.** The size was of the plain file, but ranges were asked for with compression allowed. fsspec takes 416 for the end of a file, and any short reply for the range.
- **Fix.** Every request asks for the plain bytes, also behind an archive or a cache. A reply to a range is refused if it is compressed, is 416, starts elsewhere or ends early.
- **Test.** `tests/readers/test_web_files.py`.
- **Cost.** Text crosses the network uncompressed. To avoid that, name the `.gz` file.
- **Since.** Such a file is now downloaded whole, and no longer refused ([why](../which-files.md)).
