# A sound etcd member that had just defragmented gave up its disk beside a damaged one

- **Found by** a model reading the fix of `returning-member-copies-damage`, which caused it.
- **Showed** on three real members, one with a flipped bit: the one that had defragmented rejoined as a learner, before the damaged one did.
- **Cause.** A keeper took any new database file for a copy of the leader's. Such a member is no witness against the damaged one, and becomes a learner if the other two differ.
- **Fix.** A file that appears while the keeper defragments is a copy only if etcd has saved a snapshot past the entries that the member had applied before. It saves one before it takes a copy in.
- **Test.** `tests/operations/test_etcd_defragmenting.py`.
- **Limit.** A snapshot of the member's own in that moment, or a defragmentation that an operator asks of etcd directly, still counts as a copy.
