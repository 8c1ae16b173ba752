# Large groups with a target lost 4% of the gap

- **Found by** a review of the tests' history: the bound had been moved from 0.97 to 0.95.
- **Showed** as 0.944 to 0.957 of the usual job's gap when the root read a group in pieces.
- **Cause.** Each piece got a leaf's rough search, which relies on there being many leaves.
- **Fix.** A piece's search takes at least as many distances as a merger's.
- **Test.** `test_groups_are_cut_to_the_room_that_a_task_has`, back at 0.97.
- **Cost.** Up to 67 million distances for each search of a piece.
- **Tried.** Greedy on each piece, and rivals for its picks: 0.984, no better than more effort, and slower.
