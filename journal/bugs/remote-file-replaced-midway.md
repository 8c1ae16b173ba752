# A remote file that was replaced during its import was stored half old, half new

- **Found by** a model testing the clients (`remote-file-replaced-midway`).
- **Showed** as 95,143 IDs with another row's vector, with exit 0.
- **Cause.** Only local files were checked for changes, and each range of a remote one is a request of its own.
- **Fix.** Every file is checked after each batch is read, and before it is used: by its size and ETag, or without one by its time.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** One more request for each batch. Mirrors behind one URL that give a file different ETags are refused. A server that gives neither an ETag nor a
  time shows only a change of size.
- **Since.** Over HTTP another ETag now leads to a comparison of the bytes, so mirrors are read ([why](../which-files.md)).
