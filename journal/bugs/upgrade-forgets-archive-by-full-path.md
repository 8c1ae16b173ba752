# `--skip-known` forgot an archive that 0.5.0 had imported by its full path

- **Found by** a tester of the fixes to imports (a model).
- **Showed** as purged rows that returned, and corrections that were undone, when `zip://a.parquet::/data/x.zip` was imported again after the upgrade.
- **Cause.** [The earlier fix](upgrade-forgets-known-archives.md) told from a member's name whether a pattern had matched it, as 0.5.0's key depends on that. A name with the archive's full path looks just like a match. Its tests used only relative paths.
- **Fix.** A file carries the fact from the place where it is found. That also mends the opposite mistake, for a folder in an archive that a pattern has matched.
- **Test.** `tests/transfers/test_earlier_names.py`: `test_its_mark_has_the_archives_full_path_unless_a_pattern_matched`.
- **Cost.** None.
