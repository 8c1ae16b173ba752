# A tar archive was read only up to a damaged header

- **Found by** a model testing the clients (`damaged-tar-loses-files`).
- **Showed** as 200 of 400 rows, with exit 0. A pattern also passed over a link to a folder in an archive.
- **Cause.** Python's `tarfile` takes a header that it cannot read for the end, and fsspec lists a link as a file.
- **Fix.** Before a folder or a pattern is listed, the last member must be followed by a block of zeros, and by nothing else. A link that may lead to a
  folder outside what the pattern walks is refused. An archive whose whole tail is zeros is a sound, shorter one, and nothing can tell.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** A compressed archive is unpacked once more. One that was never closed, or was joined with `cat`, is refused.
