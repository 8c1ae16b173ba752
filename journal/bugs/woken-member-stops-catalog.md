# Two etcd members served nothing if one woke after the third had died

It was the cost of [a fix](returning-member-confirms-damage.md) that stays, since that bug gave wrong answers.

- **Found by** a tester of the fixes to copies and votes (a model).
- **How it showed.** One member was paused for 10,000 commits, a second died, and the first woke. No disk was damaged, and the catalog did not answer. Release 0.5.0 served.
- **Cause.** The woken member is sent the leader's database, so the two are one witness. A sound leader cannot be told from a damaged one without the third.
- **Fix.** A second witness that is no file (`catalog/member/witness.py`). Each keeper starts from records on which its member and another agree, and follows the writes through a watch, which etcd feeds from memory.
  It keeps a hash of each record with its revisions, and their total. With the third member away, the copy's keeper compares its own file with the other keeper's total.
  If they match, it drops the history, for which nothing vouches, and the copy counts.
- **Not chosen.** A longer Raft log only moves the threshold. Looking for impossible records misses a bit that makes another possible revision.
  A hash that is taken now and then misses the last seconds' records, and a compaction makes it useless.
- **Tests.** `test_a_member_that_wakes_after_another_has_died_serves_with_the_third`. `test_a_voters_fresh_copy_confirms_no_damage` is unchanged, and shows that damage is still refused.
- **Cost.** Each member sends every write to its keeper, which holds about 100 bytes for each record. A keeper reads the catalog twice when it starts. This was not measured on a large catalog.
- **What is left.** A keeper of 0.5.0 has no account, and nor has one that has only just started.
