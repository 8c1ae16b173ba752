# An annotation's files skipped the rules for folders

- **Found by** a tester of files and annotations (a model).
- **Showed** as stale shards' scores, or a missing shard, with exit 0 and nothing on stderr. A pipe was passed over, named files skipped the checks for logs and missing shards, and a last row `Total` became an entry.
- **Cause.** Annotations had a reader of their own.
- **Fix.** It is gone ([one way to read a table](../one-way-to-read.md)). `--on-bad-row skip` now also skips an annotation's bad lines. A folder of lists refuses unread and stale shards too.
- **Test.** `test_the_rules_for_a_folder_hold` in `tests/readers/test_entries.py`.
- **Cost.** A folder with splits or two formats needs its paths named, as for rows.
