# A new etcd disk copied another member's damage

- **Found by** a model fixing `etcd-bit-loses-writes`, by reading. It has no script.
- **Showed** as the leader's flipped bit on a second member, whose disk was emptied before the audit had found the first.
- **Cause.** A learner gets the leader's database as it is, and earned its vote with no comparison. The audit also took a learner for a witness.
- **Fix.** Before its vote, a learner that was sent a database compares the other two, page by page (`catalog/member/vetting.py`). If they differ, it looks for
  records that no write could have made: a wrong digest, or revisions that do not fit the number of writes. It makes the sound member the leader, and copies that.
  The audit then replaces the damaged one. If nothing shows which is damaged, the learner gets no vote while they differ, and its log says so. The audit asks no learner.
- **Tests.** `tests/faults/test_catalog_damage.py`, the last two. The first used to need 10,000 writes. It now has etcd drop its log sooner, and has two more cases.
- **Cost.** A member that rejoins reads the whole catalog from both others first, so there are two voters for longer. If two differ with no sign of which is right, what
  they differ on stops until that record is rewritten, a backup is restored, or the operator lets the copy decide with `--trust-disk`. Two copies cannot settle that.
- **Ruled out on paper.** etcd's hash, which stalls a member, and does not say who is wrong.
