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

## Runs after the fix

The test ran 30 times, two at a time, on 32 cores that other work held at a load of 130 to 280. All 30 passed, in 151 to 254 s. That was before the other fixes of this release.

The rehearsal drew 600 requests for each of the three readers of the twelve seeds: 17,799 selects, 3,073 scores and 728 refusals, with no complaint. It draws from the readers' own dice,
but a real run uses those for other choices too, so it samples the requests that a run may meet and does not list them. It leaves out annotations, verdicts and `--shrunk`.
