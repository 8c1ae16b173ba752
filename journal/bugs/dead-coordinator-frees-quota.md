# A team passed its quota when a coordinator died

- **Found by** a model checking a recorded history under faults. It has no script.
- **Showed** once, as 66 collections where 64 fit, while two coordinators were killed.
- **Cause.** What a coordinator had let in since the last count was told under its lease. If that ended before the next count, as it does when the steward dies too,
  the others gave the same room again. The test shows this; that it was the cause in the recorded run is inferred.
- **Fix.** Claims have a second copy with no lease. The steward deletes it after a count that began when its coordinator was gone.
- **Test.** `test_what_a_dead_coordinator_let_in_holds_its_room_until_the_next_count` in `tests/operations/test_at_once.py`.
- **Cost.** One more key in the transaction that each coordinator makes every second. Beside a steward of 0.3.0 a dead coordinator's claims stay until a later release counts.
