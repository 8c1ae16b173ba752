# A purge is swallowed if its `request_id` is used again

- **Found by** a reader of the code (a model). It is open.
- **Showed** in a test that ends the request window by deleting the receipts. A row was purged, written again, and purged with the same `request_id` and no ticket. It stayed.
- **Cause.** A purge's ID is a digest of the ticket, the `request_id` and the IDs, and a request whose purge is known is taken for a copy. That record lasts until a window after the purge ends, and so outlasts the receipt.
  The Python client and the command line send a ticket, and are not affected.
- **Not fixed.** No fix was built, for lack of time to test one. The second purge needs another ID, which all copies of its request must agree on, so the receipt would have to hold it.
- **Test.** `test_a_purges_request_id_is_new_after_the_request_window` in tests/data/test_purge_lineage.py is expected to fail.
