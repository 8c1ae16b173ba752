# A fallback's new base kept the fingerprints of a purge that it had forgotten

- **Found by** a reader of the code (a model).
- **How it showed.** After a purge in one outage, a repair and a second outage, the catalog had 32 bits of the purged ID's hash in a step that the purge no longer waited for.
- **Cause.** The record was begun anew, but its steps stayed. Forgetting the purge is right: the new base lacks its rows, so they could not have come back.
- **Fix.** The same transaction deletes the earlier steps.
- **Test.** `test_a_new_base_keeps_no_fingerprint_of_an_earlier_purge`.
- **Cost.** None.
