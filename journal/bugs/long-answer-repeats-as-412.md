# The repeat of a request with a long answer can get 412 (open)

- **Found by** a model listing the promises (H15 in [promises-settled.md](../promises-settled.md)). It has no script.
- **Shows** as 412, which elsewhere means "not carried out", for the repeat of a request that made a snapshot with 80 attributes. The message names the cause.
- **Cause.** `Once` keeps no answer over 4 KB. The repeat may not write, so it has one only if its handler finds the earlier work by itself.
- **Test.** `tests/data/test_open_bugs.py`: `test_the_repeat_of_a_request_with_a_long_answer_gets_that_answer`, expected to fail.
- **Tried.** No fix.
