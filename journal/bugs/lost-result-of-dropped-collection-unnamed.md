# The lost result of a dropped collection could not be given up

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** `status` counted a file with no copy and named none, a drain never ended, and `accept-loss` knew no such collection.
- **Cause.** Missing files were sorted by the collections that exist, but results outlast theirs for a week.
- **Fix.** They are reported under the name that the collection had, and `accept-loss` of that name gives them up, whether or not a new collection has it.
- **Test.** `test_a_lost_result_of_a_dropped_collection_is_named_and_given_up`.
- **Cost.** None. With no collection there is no record to keep the report in, so a later run says that there is no such collection.
