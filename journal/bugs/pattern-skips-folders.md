# A pattern left out whole folders

- **Found by** a model checking what the code assumes of its libraries, and a model testing the clients (`pattern-skips-folders`,
  `url-pattern-drops-folder`).
- **Showed** as 200 of 300 rows with exit 0, when a folder was a link or its listing was reset.
- **Cause.** fsspec's `glob` follows no link, and takes a failed listing for an empty one.
- **Fix.** `readers/listing.py` walks by `ls`, follows links, and raises every failure. A link that leads nowhere is refused, and a file that two
  links reach is read once. Probes for a table's log go the same way.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** `**` on an object store lists folder by folder.
- **Since.** A dead link with an ending now counts as a file, and a failed listing is retried ([why](../which-files.md)).
