# A fault test fails now and then on a refusal that is right

- **Found by** CI, which refused two submissions for it, and traced by a tester of the test suite (a model).
- **Shows** as one violation in `test_the_promises_hold_while_processes_die_and_pause`: a job "is refused with 'the picks score 0', and 'no refusal' is due".
  The request has `threshold: auto`, a target, and `--avoid` on the target's own rows at 0.8. CI's output of the later refusal has that very request. That of the earlier one was not kept.
- **Cause.** The checker was wrong. It took it that `auto` always covers some point. But `auto` takes no notice of `--avoid`, so whenever its number is above 0.8, every candidate that could
  cover a point is barred. Which snapshot the request meets depends on timing.
- **Fix.** The checker gets `auto`'s numbers from a `score` of any k rows, and works out in float64 whether a candidate or a given point scores at them.
  It is as strict as before where the old rule was true: a number that no candidate reaches, barred or not, excuses no refusal. The test's seed, limits and workload are unchanged.
- **Test.** `test_under_auto_a_refusal_is_due_just_if_no_candidate_reaches_its_number` runs that request on 24 snapshots. The checker must allow the refusal on just those where medoid gives it.
- **Also.** A failed run now prints its violations first, without the replays' warnings. `python -m tests.faults.rehearsal` holds the readers' requests against the checker in process, far past the end of a run.
- **Cost.** None for the product.
