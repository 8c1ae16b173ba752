# A pattern over HTTP passed over names that start with `http`

- **Found by** a model testing the clients (`web-pattern-skips-files`).
- **Showed** as 200 of 300 rows imported, and as excluded IDs that were picked, with exit 0.
- **Cause.** fsspec takes such a link for a whole URL, and drops it. It also cuts a link at `'`, and keeps `./` in it.
- **Fix.** The page is read with `html.parser`, and its links are resolved with `urljoin`.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** None that was noticed.
