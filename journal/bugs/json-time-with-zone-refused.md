# A time with a zone was refused from JSON and over HTTP

- **Found by** a tester of files and annotations (a model).
- **Showed** as 409, or exit 2, for `2024-03-01T09:30:00Z`.
- **Cause.** Text was cast straight to a type with no zone, while CSV had a function for it.
- **Fix.** Every path uses that function.
- **Test.** `test_json_may_give_a_time_with_or_without_a_zone` in `tests/readers/test_whole_input.py`.
- **Cost.** Three more passes over such a column.
