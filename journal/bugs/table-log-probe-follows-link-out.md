# The search for a table's log followed a link out of a location

- **Found by** a tester of imports (a model). It came with the search above a location, and was never released.
- **Showed** as a refusal that depended on whether the target of a link named `.hoodie` exists on a node.
- **Cause.** Every refusal by the confined filesystem was taken to mean "above the location", and the question was asked again with no check.
- **Fix.** That second filesystem refuses a path that enters a location and ends outside all of them. That covers Delta's log and Iceberg's `metadata` too.
- **Test.** `test_a_link_in_place_of_a_log_tells_nothing_of_what_lies_outside` in `tests/transfers/test_logged_tables.py`.
- **Cost.** The nodes do not notice a table whose log is a link out of the location.
