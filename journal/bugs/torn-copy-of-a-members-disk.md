# An expected failure passed now and then, since its old disk was a torn copy

The fault was in the test. It made CI refuse a submission.

- **Found by** CI: `test_two_old_disks_lose_no_write_while_a_member_is_away`, which must fail, passed. On busy cores it did so in 8 of 22 runs.
- **Wrong guess.** That the two members had waited for the third. Their logs showed that both had started.
- **Second guess.** That the test's client had seen the revision go back, and refused to read. It can, so it now forgets its revision at the power cut. But 4 of 24 runs still passed.
- **Cause.** The two members had the same Raft index and different revisions. Their histories differed by one write, which was in the old disk's database and not in its log. The test had copied the folder of a running member, the log first. No disk is ever in that state. medoid rightly refused answers on which the two members disagreed, and the test took the refusal for a wait.
- **Fix.** `copy_disk` pauses an etcd that runs on the folder. The other tests that copy a running member's disk had the same fault.
