# Two etcd machines that came back after a restore ran the old catalog beside the new one

- **Found by** a model testing the operator's tools (`lost-members-revive-old-catalog`).
- **Showed** as two coordinators that each acknowledged rows that the other lacked, with `status` healthy. One side's rows were then deleted.
- **Cause.** The third machine had become a spare of the new catalog. Its empty disk counted as a member that is behind, which is the evidence on which the other two start.
- **Fix.** A keeper tells its `--members`. One that lists neither of the other two, and does not know their catalog, is no evidence for them, so they wait.
  A later founding on its disk could not be the sign, since that is also how a member with the wrong disk looks.
- **Test.** `tests/operations/test_etcd_admission.py`.
- **Cost.** An emptied member whose `--members` has neither of the present two holds up a full restart, until that list is put right.
- **Open:** if all three old members come back after a restore on other machines, they ask no one who knows, and the nodes serve both catalogs.
  `tests/operations/test_etcd_foundings.py` shows it, expected to fail. No fix was built. Nodes would have to refuse the calls of another founding,
  and to tell which of two is the later, since they may join either.
