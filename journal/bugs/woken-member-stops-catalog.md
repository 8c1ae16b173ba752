# Two etcd members serve nothing if one wakes after the third has died

Open. It is the cost of [a fix](returning-member-confirms-damage.md) that stays, since that bug gave wrong answers.

- **Found by** a tester of the fixes to copies and votes (a model).
- **How it showed.** One member was paused for 10,000 commits, a second died, and the first woke. No disk was damaged, and the catalog did not answer. Release 0.5.0 served.
- **Cause.** The woken member is sent the leader's database, so the two are one witness. A sound leader cannot be told from a damaged one without the third.
- **What was wrong besides.** The window had been described as a moment, and is the whole pause. `status` asked for two members while two were up, and said that the woken one was catching up.
  It now says that this one is not trusted until it has been compared with both others, and to start the one that is down. The manual says so too.
- **Test.** `test_a_member_that_wakes_after_another_has_died_serves_with_the_third` is expected to fail.
