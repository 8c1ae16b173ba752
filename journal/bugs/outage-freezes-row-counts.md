# Row counts stood still while one of three machines was down

It came with the first fixes to [merges](merge-takes-third-copy-away.md) and [seals](seal-takes-third-copy-away.md).

- **Found by** a tester of the fixes to copies and votes (a model).
- **How it showed.** A collection that was given 5,000 rows during the outage was listed with none until someone took a snapshot.
- **Cause.** The count is that of the last seal. Every seal for age was skipped while too few machines were up, even if no row had a copy to lose.
- **A fix that fell short** sealed only the collections that had no copy to lose.
- **Fix.** No seal is skipped, since a [fallback](seal-takes-third-copy-away.md) keeps the third copy.
- **Test.** `test_the_count_of_an_older_collection_moves_during_an_outage`, which has a new collection too.
- **Cost.** That of the fallback.
