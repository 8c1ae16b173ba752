# `status --safe` passed while etcd had two votes

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** An etcd machine died and its nodes were removed. Within seconds `status --wait --safe` exited 0. A second member then died, no spare could take a seat any more, and the restore lacked every write since the last backup.
- **Cause.** `status` counted a spare that merely stood by as one of the three members. It asked "can the cluster mend this?", and gave the answer for "would it survive one more?".
- **Fix.** `margins` in `coordinator/safety.py` counts only members that vote. With two and a spare, the cluster is not safe and needs no person.
- **The same mistake elsewhere.** A spare with a full disk cannot claim a seat, but still offered itself. It now withdraws its offer while it cannot write, so `status` asks for a person.
  A member whose database is [an uncompared copy](returning-member-confirms-damage.md) is no full vote either.
- **Tests.** `test_a_spare_without_a_seat_is_no_vote` and `test_a_spare_withdraws_its_offer_while_its_disk_is_full`.
- **Cost.** `--safe` passes about 30 s later after the death of an etcd machine.
- **Not covered.** etcd's members have no rack label, so `status` cannot tell whether two of them share a rack.
