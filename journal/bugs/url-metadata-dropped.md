# One 503, and an array was imported without its metadata

- **Found by** a model testing the clients (`url-metadata-dropped`).
- **Showed** as rows with no attributes, and exit 0.
- **Cause.** `exists` is false for any failure.
- **Fix.** Only "not found" means absent. A store that denies a made-up name too says "not found" that way. LAION's `metadata` folder is now found
  over HTTP.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** None that was noticed.
