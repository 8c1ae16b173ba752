# `--skip-known` forgets the archives that 0.5.0 imported

- **Found by** a tester of the fixes to remote stores (a model).
- **Shows** as deleted and purged rows that return after the upgrade, with exit 0.
- **Cause.** [The fix that tells archives apart](skip-known-mixes-up-archives.md) changed a member's key, and the earlier key is never looked up.
- **Open.** No fix has been tried, and there is no test yet. The next step is to look up the earlier key too.
