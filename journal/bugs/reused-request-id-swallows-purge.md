# A purge is swallowed if its `request_id` is used again

- **Found by** a reader of the code (a model).
- **Showed** in a test that ends the request window by deleting the receipts. A row was purged, written again, and purged with the same `request_id` and no ticket. It stayed.
- **Cause.** A purge's ID is a digest of the ticket, the `request_id` and the IDs, and a request whose purge is known is taken for a copy. That record lasts until a window after the purge ends, and so outlasts the receipt.
  The Python client and the command line send a ticket, and are not affected.
- **Not fixed.** No fix was built, for lack of time to test one. The second purge needs another ID, which all copies of its request must agree on, so the receipt would have to hold it.
- **Test.** `test_a_purges_request_id_is_new_after_the_request_window` in tests/data/test_purge_lineage.py is expected to fail.
- **Closed** in 0.7.0. The receipt holds the purge's ID, and a request is a copy only if it finds that receipt. With no ticket the ID is random, so two copies that race each draw one, and the loser answers with the winner's.
  With a ticket it is the digest as before: a ticket is refused once its receipt has gone, and a coordinator of 0.6.0 can then still answer a copy. A purge of a dropped collection left no receipt at all, and now leaves one.
- **The same kind elsewhere.** Every use of `request_id` was read. An automatic snapshot with a used ID was the earlier snapshot, without the rows since. It now ignores the ID, since taking one twice does no harm.
  A collection was reported as created if the ID matched, even with another width, type or parent. That is now a conflict. `test_a_request_id_that_is_used_again_swallows_no_other_change` has both.
  Three were left as they are. A named snapshot and a job are named by the request, and the reply describes them truly. A token's ID gives the same token for ever, and never revives a revoked one. A backup's copy is known by a record that ends with the window.
