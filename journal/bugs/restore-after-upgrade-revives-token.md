# `status` was healthy before the manifest named the revoked tokens

- **Found by** a model that followed the journal's leads.
- **Showed** as a revoked token that worked after `restore --with-tokens`, if the catalog was lost just after an upgrade from 0.5.0.
- **Cause.** The rolls of 0.5.0 have no revocations, and the first new one came a few seconds after `status` was healthy.
- **Fix.** `status` reads the roll back, and has it written anew if an earlier release wrote it.
- **Test.** tests/data/test_recovery_scrub.py: `test_status_is_healthy_only_with_a_manifest_of_this_release`.
- **Cost.** See [damaged-manifest-goes-unnoticed.md](damaged-manifest-goes-unnoticed.md).
