# A transfer that was slow to examine its files wrote over a later import

- **Found by** a tester of the fixes to imports (a model).
- **Showed** when a file of corrections was imported just after a large import had been submitted. Both succeeded, and the corrections were gone.
- **Cause.** An import ranks by its number, which it gets only after its files are examined.
- **Fix.** An import lets the earlier transfers into its collection begin first, and says so. A rerun of the same paths does not wait, since it stands for the same import. A transfer examines its own files meanwhile.
- **Set aside.** A number that is reserved at submission would need no wait. But the collection may not exist then, and the claims on IDs, the fence of a late beginning and the keys that merges keep all take numbers for the order of beginnings.
- **Left.** The cluster cannot know of a client that still examines its files, so such an import begins when that is done. A client sees only its own team's transfers.
- **Test.** `tests/transfers/test_overlapping_runs.py`: `test_a_transfer_that_is_slow_to_examine_its_files_stays_the_earlier`.
- **Cost.** One more request in a client's import. The wait lasts as long as the earlier examination, which is ten minutes if its store is silent, unless that transfer is cancelled.
- **Next.** A *turn* that is reserved when the command starts, apart from the number, would order clients too and end the wait. Origins, bars and known files would go by the turn, and claims and fences by the number. That was not tried.
- **Closed in 0.7.0** by [staged imports](../staged-imports.md). Every import takes its turn before it opens a file, and none waits for another. Test: `test_a_client_that_is_slow_to_examine_its_files_stays_the_earlier`.
