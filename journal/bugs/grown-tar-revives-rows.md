# `--skip-known` reads all of a tar that has grown

- **Found by** a tester of the fixes to remote stores (a model).
- **Shows** as deletes and corrections that are undone when a shard is appended.
- **Cause.** Since [that fix](skip-known-mixes-up-archives.md) a member's version is the tar's.
- **Open.** `test_a_member_stays_known_when_its_tar_grows` is expected to fail. The next step is a version from the member's own bytes.
