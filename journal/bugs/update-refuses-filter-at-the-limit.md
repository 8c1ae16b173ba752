# An update was refused a filter at the limit

- **Found by** a reviewer of the known issues (a model).
- **Showed** as "the filter has 257 conditions".
- **Cause.** The update added a condition to the user's text.
- **Fix.** The user's filter travels in the rule, and is never joined to another.
- **Test.** `tests/cluster/test_changes.py`: `test_a_filter_at_the_limit_can_be_updated_and_read`.
- **Cost.** None. See [the design](../what-has-changed.md).
