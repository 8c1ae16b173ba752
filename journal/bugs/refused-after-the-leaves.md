# A job can be refused for size after its leaves have run (open)

- **Found by** a model listing the promises (D4 in [promises-settled.md](../promises-settled.md)). It has no script.
- **Shows** as `TooLarge` for an accepted job under a high threshold. The leaves' time is lost, and nothing else.
- **Cause.** Only the leaves tell how many candidates can be dropped, and so how many mergers the job needs, or how large a group's task is.
- **Test.** `tests/tree/test_sieve.py`: `test_a_job_is_not_refused_for_size_once_its_leaves_have_run`, expected to fail. It lowers the limit to 4 mergers.
- **Tried.** No fix.
