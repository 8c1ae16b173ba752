# The weekly import of a compacted Lance table was refused

- **Found by** a tester (a model), in release 0.7.0.
- **Showed** thus: exit 2 after each compaction and cleanup.
- **Cause.** Both signs of the table were gone, and Lance has no ID.
- **Fix.** The commit counts the table's own earlier rows that the version has and lacks, and goes on if it has at least half. See [followed tables](../followed-tables.md).
- **Test.** `test_lance_is_followed_through_its_upkeep`.
- **Cost.** A count in the nodes' reply. Until an upgrade is finished, such a table is refused as before.
