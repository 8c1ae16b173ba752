# A write that was given up could land on a later one, if it came soon enough

**Found by** the author of [late-write-undoes-other-writes.md](late-write-undoes-other-writes.md) (a model), as what that fix left open.

**How it showed.** A late copy undid an acknowledged write in four ways:

- It was a third copy, which was trusted for up to 30 s, and longer if it was large.
- Its transaction was held up after its check, and the other write came within the slack of a second or more.
- Both went into one batch, with the late one last.
- The other write was a part of an unfinished import, and nobody remembered those IDs.

**Cause.** Each coordinator knew only its own writes, so check and commit were two steps, and timers bridged the gap. A write to busy IDs got through by skipping the check.

**Fix.** One coordinator, the *arbiter*, sends all of a collection's commits to etcd (coordinator/data/arbiter.py).

- It knows every ID that was written lately or is being written, those of imports too. So its check is exact, and holds until the commit has its answer.
- Each commit requires that the arbiter's term lasts. Whoever cannot reach it begins a new term, and a commit that gets no answer ends one. What earlier terms wrote counts as any ID.
- A write that is hindered waits for a *turn*, and is refused only when it has it. New writes of its IDs then wait for it, where they used to be exposed to it.
  Writes that have waited together share a turn. Each had begun before the others were sent again, so their order is free.
- A turn that is not used runs out, and a copy that comes afterwards is checked like any other. No order depends on that timer.

The slack, the grace, the notes of refusals, the digests of IDs in etcd, the yielding of a write and both rules about imports are gone.

**Tests.** In tests/data/test_overtaking.py, one for each way, and each was seen to fail: `test_a_third_copy_that_is_given_up_at_once_spares_the_next_write`,
`test_a_commit_that_is_held_up_on_its_way_to_etcd_spares_a_later_write`, `test_a_late_insert_that_comes_together_with_a_later_one_spares_it` and `test_a_late_delete_spares_the_rows_of_an_import_that_had_begun`.
tests/data/test_arbiter.py checks the order of seeded crowds. Five tests that required the grace or the yielding were replaced.

**Options that were dropped on paper.**

| Option | Why not |
|---|---|
| Leaving the overtaken rows out of the late write | Two snapshots could show that it was not atomic |
| Locks from the arbiter, with each coordinator committing for itself | A holder that falls silent needs a second kind of fence |
| Sending whole writes to the arbiter | One process would check and pack all of a collection's rows |
| Keeping a refused body, for the client to confirm | It saves the second upload, but clients of 0.5.0 would still need the turn |

**Cost.** A commit makes one call between coordinators, with 8 bytes for each ID, and an import's parts now do so too. If the arbiter fails, the writes under way wait until it is given up, and get one 412.
A late copy that is refused holds up the writes of its IDs for 2 s, and twice the time that its body took to arrive. Writers became faster: see [slow-commits-start-over.md](slow-commits-start-over.md).

**What it does not do.** Coordinators of 0.5.0 commit without the arbiter. See also [cut-link-starves-large-writes.md](cut-link-starves-large-writes.md).
