# A purge missed `nearest` in an imported answer

- **Found by** a tester of purges and backups (a model).
- **Showed** as 85 entries that named purged rows, after `match --out` and `import --annotates`. A match against an export did the same.
- **Cause.** Only `--save-as` against a collection recorded whose IDs the column holds.
- **Fix.** An annotation can be linked afterwards, and an import links it before its first entry. A Parquet answer says what it was matched against.
  Other formats are compared with the first rows of the team's recent matches. An export's files name their collection, which a match passes on.
  For any other file the import says how to link it. Answers against two collections cannot share an annotation.
- **Test.** `tests/data/test_purge_nearest.py`.
- **Cost.** One route and one command. An export's files gain a key in their metadata.
- **Not chosen.** Taking an unlinked `nearest` for the IDs of any collection, or of the parent. A match against an array numbers its rows from 0, so the purge of row 7 would erase other teams' innocent entries.
- **Left.** Nothing tells that another column holds IDs, for the same reason. `test_a_purge_finds_its_ids_in_any_column_of_an_annotation` is expected to fail.
