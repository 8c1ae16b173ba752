# A backup replaced a link

- **Found by** a model testing what the code assumes of libraries (`backup-replaces-link`).
- **Showed** as a stale and released backup on the share that the link pointed to, with exit 0.
- **Cause.** The new file was renamed onto the link.
- **Fix.** The path is resolved first. A link into a folder that is not there is refused.
- **Test.** `tests/data/test_restore_guards.py`.
- **Cost.** None.
