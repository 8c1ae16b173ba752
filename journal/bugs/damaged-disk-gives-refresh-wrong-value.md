# A disk that went bad during a refresh gave it a wrong value

- **Found by** a tester of jobs under faults (a model).
- **Showed** as a value of 71,017.19 for a true 71,113.27, with 594 wrong gains and no error. Later refreshes could be wrong too.
- **Cause.** A share may lie in a mapped file, which is verified again only after the task. The task took the vectors' fingerprints, made its pass over damaged bytes, and kept a memo.
  The node saw the damage and started over, but the second try found that memo under the sound fingerprints.
- **Fix.** `records.cover` takes the fingerprints again after its pass, and gives no records unless they are the same. A memo is then true of the vectors that it names, whatever file they came from.
  Memos have a new label, so those of 0.7.0 are never read.
- **Not taken.** Holding memos until the task's files are verified: a bundle would hold those of all its partitions, at some 100 bytes a row. Verifying before each memo: a bundle would verify its first partitions again and again.
- **The other caches** were read for the same fault. Gathered shares and indexes verify before they are published, and outputs and sifted rows wait for the task's end.
  Fetched slices are copies that were verified on arrival, and what a stage's tasks share is made from pulled outputs.
- **Tests.** `tests/cluster/test_memos.py`: `test_rows_that_go_bad_during_the_pass_leave_no_records` and `test_records_of_earlier_releases_are_not_read`.
- **Cost.** One more hash of the vectors in a pass that leaves a memo. The first refresh after the upgrade scores every pair.
