# One flipped bit on one etcd member lost every later write

- **Found by** a model testing under faults (`etcd-bit-loses-writes`).
- **Showed** as 140 rows in a snapshot where 740 were acknowledged, with `status` healthy.
- **Cause.** Digests covered keys and values. A revision, an absence and the outcome of a compare were one member's word, and the seal copied a false
  revision into the head.
- **Fix.** `Etcd.call` repeats every read on a second member at the same revision, and a member that none confirms counts as silent. Each branch of a
  compare puts a note that is read with the rest, so a wrong branch or a miscounted revision shows too. A replayed history is compared likewise. The
  sealer mends a head that 0.3.0 spoiled. Keepers still take one member's word, or two that disagree would keep the third from joining to decide. Two
  siblings, found by reading: after a full restart etcd's own check could make a *sound* member give up its disk for differing from the damaged one,
  so it now runs only if both others agree (on 3.4.23 it did not fire in two tries); and a member that had miscounted its revisions escaped the audit.
- **Test.** `tests/catalog/test_witness.py`, `tests/faults/test_catalog_damage.py`.
- **Cost.** A second call for every transaction and every page of a scan: on a loaded box a small write took 10 ms where it took 5.6, and twice the
  coordinator's CPU. A failed compare is now a write. A coordinator needs two members within reach, and two that disagree stop what they disagree on
  while the third is away. For a second member that loses its disk meanwhile, see `etcd-copies-damage`.
- **Tried.** The first test of a full restart passed without the fix, since the audit came before the seal. It now holds the audit back.
- **Checked** under inserts and snapshots with 14 rounds of flips in the keys or revisions of ten kinds of record, six of them across a full restart of etcd.
  No request failed, no row was lost, and each time only the damaged member was replaced.
