# A match's answer in CSV kept a purged ID (fixed)

- **Showed** when the answer was imported as an annotation while a purge erased that match's result. The same happened after any earlier purge, also one of the annotated collection: the annotation stayed unlinked, so later purges missed it.
- **Cause.** CSV and JSON cannot say where they are from, so the import compared them with the stored answers, and the purge had taken the one that fitted.
- **Options.** Fetching the answers before the turn only moves the race. A digest of the answer in the job's record would confirm guessed IDs, and knows no filtered file. Computing some cosines again is proof, but reads both collections whole, and fails if the sampled rows are the purged ones.
- **Fix.** An erased job's record still says what it ran against, now also for an export. If no stored answer fits, the files have a match's three columns, and all erased matches of that collection ran against one other, the import links it and says so. The purge's conditional bar then holds. With any doubt the import is refused until the owner links the annotation, or adds `--as-given`.
- **Cost.** At first a file from a match that had expired could be linked to the collection of a newer, erased one. [The cosines now decide](erased-answer-links-another-collection.md).
- **Tests.** `test_so_it_does_if_the_answer_is_in_csv` and the three after it, in `tests/data/test_purge_annotation_imports.py`.
