# An outside set was refused for its index

- **Found by** a tester of the fixes (a model).
- **Showed** as exit 2 for `--given-from` a frame that was indexed by time.
- **Cause.** The fix of [named-index-is-numbered-anew](named-index-is-numbered-anew.md) also judged sets, whose IDs name nothing.
- **Fix.** A set's rows are numbered whatever its index.
- **Test.** `test_a_named_index_is_not_numbered_anew` in `tests/client/test_which_ids.py`.
- **Cost.** Such a file is opened twice.
