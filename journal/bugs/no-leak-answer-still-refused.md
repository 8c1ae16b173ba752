# A match that found nothing could not be imported

- **Found by** a tester of the interfaces (a model).
- **Showed** as "there are no rows" from `import --annotates`, so that a pipeline stopped on its best outcome.
- **Cause.** Only an export could stand for no rows.
- **Fix.** So can a file with a match's columns. A CSV header has no types, so `nearest` is text there, unless the annotation has it already.
- **Left.** As `.jsonl` or `.txt` the answer has no bytes, like the output of a command that failed, and `--exclude` asks for `--allow-unmatched-exclude`. A blank line as a mark would break readers that parse each line.
- **Test.** `test_a_match_that_finds_nothing_is_an_annotation_of_no_row`. `test_a_match_that_finds_nothing_excludes_nothing` has the expected failure.
- **Cost.** None.
