# `--skip-known` forgets the archives that 0.5.0 imported

- **Found by** a tester of the fixes to remote stores (a model).
- **Shows** as deleted and purged rows that return after the upgrade, with exit 0.
- **Cause.** [The fix that tells archives apart](skip-known-mixes-up-archives.md) changed a member's key, and the earlier key is never looked up.
- **Fix.** A member that has no mark of today's is looked up as 0.5.0 spelled it (`readers/earlier_names.py`), and the next import that writes anything records today's mark for it.
- **The doubt.** 0.5.0's mark lacks the archive, so trusting it would bring the older bug back for good. A zip's checksum, or a tar's real time, settles that. If a tar's time looks made up
  (before 2001, or round like all its others), up to 128 rows of the member are looked up in the collection, and it is known if one is there with its vector.
  So such a member is read again if all of those were deleted or changed. A made-up time that looks real is trusted, as 0.5.0 trusted it.
- **Tests.** `tests/transfers/test_earlier_names.py`, which also holds marks that 0.5.0 itself computed.
- **Cost.** For tars with made-up times, a filtered read of the collection for about each 8,000 sampled IDs, until today's marks are recorded.
- **A wrong step.** The tester's script seemed to pass before the fix. It finds the earlier release by a relative path, and from another folder it runs today's code twice.
