# After the upgrade, one in a hundred members of a tar was doubted

- **Found by** a tester of the fixes to imports (a model).
- **Showed** as a member whose rows had all been purged, and which `--skip-known` imported again.
- **Cause.** [The earlier fix](upgrade-forgets-known-archives.md) took any time that 100 divides for a made-up one, and then knew the member only by a stored row.
- **Fix.** A time since 2001 counts as made up only if every time in its tar is a multiple of 10,000 s or of half an hour.
- **Left.** It stays a guess, as 0.5.0 did not record the archive. It is wrong for about one in 1,500 tars whose members all have one real time.
- **Test.** `tests/transfers/test_earlier_names.py`: `test_a_round_time_among_real_ones_is_real`.
- **Cost.** None.
