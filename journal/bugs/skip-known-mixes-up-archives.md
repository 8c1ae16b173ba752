# `--skip-known` took a member of one archive for that of another

- **Found by** a tester of the clients (a model).
- **Showed** as 100 of 200 rows, with exit 0.
- **Cause.** The archive was taken from the name as it was typed, which a pattern's matches lack. Beside that, a rewritten tar whose members have
  fixed times seemed unchanged.
- **Fix.** A member's name always holds its archive's resolved path. The version of a tar's member is that of the tar, since it has no checksum of its
  own.
- **Test.** `test_a_member_is_not_known_by_one_of_another_archive` in `tests/readers/test_same_file.py`.
- **Cost.** This fix broke [archives that 0.5.0 imported](upgrade-forgets-known-archives.md) and [tars that grow](grown-tar-revives-rows.md), so a member's version is now its own bytes.
