# With no location, a restore needed every machine

- **Found by** comparing the manual with that of 0.5.0 (a model), which did without one machine, or a sixteenth.
- **Cause.** [An earlier fix](restore-trusts-old-witnesses.md) made sure of only one copy of the next roll on the last roll's machines. So any absent one could hide a purge.
- **Fix.** The next roll goes to as many of those machines as can vouch, which is three or more from five machines on. A restore does without one, or a sixteenth, but always two fewer than that.
  So a copy is in sight even if one more disk is an old image. The roll itself says how many may be away, since 0.5.0 made no such promise.
  A roll that changes the members says none, because the next goes to the former ones if its commit fails. A second roll follows at once.
- **Test.** `test_a_restore_does_without_one_of_five_machines_though_another_disk_is_old` in tests/data/test_two_sides.py.
- **Cost.** A purge or a revocation waits while fewer of those machines have room for a roll. Of 800 machines 49 may be away, where 0.5.0 allowed 50.
- **No fix is possible for three or four machines.** A purge must go on with two of them: after one failure of three, or two lost disks of four.
  If one of those two is then away and the other is an old image, the running disks are byte for byte those of a history with no purge. Accepting that history is how 0.5.0 brought purged rows back.
