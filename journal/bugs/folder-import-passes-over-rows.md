# A folder's HDF5 or ORC file, or `_name/`, was passed over

- **Found by** the review of the list of known bugs (`folder-import-passes-over-rows`).
- **Showed** as half of the rows, with exit 0.
- **Cause.** Only names like the shards' were suspected, and every folder that starts with `_` was hidden.
- **Fix.** Unread formats of tables are refused unless named like a model or a file that is read. Rows under `_name/` are refused unless it is a
  writer's own folder. What is left out is listed with the rarest endings first.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** None that was noticed.
- **Since.** A folder such as `_name/` is now read, and an unread file that is smaller than one vector is left out ([why](../which-files.md)).
