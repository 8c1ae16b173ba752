# Patterns over HTTP that 0.3.0 read whole were refused, or read in part

- **Found by** a model testing the fixes to files and imports.
- **Showed** as refusals behind `simplecache::` and for `//` or `./` in the URL, and as 100 of 200 rows for a link with a colon or in a script.
- **Cause.** The new reader of pages compared tidied links with an untidied folder, took `a:b` for a scheme, and skipped scripts. A cache was asked for its kind in place of its store.
- **Fix.** Each of these.
- **Also.** A failing page of a folder above refused a pattern of Parquet files, since it may list a table's log. The logs are now asked for by name, if the server
  tells them from a made-up name. A redirect of both to another host that is out of reach counts as a denial, like 403.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** If the page fails and the names do too, the pattern is still refused: only "not found" means absent.
- **Since.** A redirect to a host that is out of reach now ends in exit 3, like any other lost connection ([why](../which-files.md)).
