# With a target and many candidates, a list for a least gain was short or empty

- **Found by** a model testing the [third fix of such lists](min-gain-list-short-of-greedy.md).
- **Showed** on 600,000 normal rows, with a target of 300 and k = 1,000: two picks where greedy has five, and 0.40 of its value. On 1.1 million the list was empty.
- **Cause.** The root picked anew, and summed exact gains, among only the candidates that the leaves had sent for k picks. So did a large group's root.
- **Fix.** The leaves keep their candidates. If they sent only some, the root reads all in pieces, as a job with no target does (`with_relisted_for`).
  That job now has greedy's five gains, as it has with a target of 2,000.
- **Test.** `test_a_targets_list_does_not_rest_on_the_candidates_sent_for_k_picks`. All four of its cases gave an empty list.
- **Cost.** Under `--min-gain` a target job stores its candidates once more. If over a fifth of the picks would go, its root reads them up to twice, and
  does the leaves' search for the shorter list. The limit on comparing all pairs still holds.
- **Other tests.** The recorded job `large-groups-and-a-target` has a least gain, and its value rose from 810 to 820. `test_a_least_gain_is_exact_when_the_root_has_room_for_few_points`
  wanted a target's list never to be picked anew. As for other jobs, it now wants the same picks with relisting off, and otherwise those or a clearly better list.
