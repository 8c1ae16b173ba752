# `--skip-known` reads all of a tar that has grown

- **Found by** a tester of the fixes to remote stores (a model).
- **Shows** as deletes and corrections that are undone when a shard is appended.
- **Cause.** Since [that fix](skip-known-mixes-up-archives.md) a member's version is the tar's.
- **Fix.** The version of a tar's member is a digest of all its bytes. Its time would not do, since many tars have made-up ones, and a digest of its ends would miss a corrected vector.
- **Tests.** `test_a_member_stays_known_when_its_tar_grows`, and `test_an_archive_stays_known_as_it_grows` on a cluster.
- **Cost.** Each import reads a tar's members once more, the known ones too.
