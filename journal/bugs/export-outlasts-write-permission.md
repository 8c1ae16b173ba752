# An export went on after its location was made read-only

- **Found by** a tester (a model). The revoking of many URLs was a lead from reading the code.
- **Showed.** `locations allow` without `--write` took the right away, and the nodes wrote the rest of the export.
- **Cause.** Only `revoke` wrote the mark that transfers watch. And it wrote that in its first commit alone, so with over 63 URLs a transfer could read its locations again before its own was deleted, and keep it.
- **Fix.** `allow` and `revoke` share one function. Each of its commits compares the records that it read, and writes the mark if it takes any right away.
- **Tests.** `test_an_export_writes_no_file_after_it_has_lost` and `test_the_last_of_many_revoked_locations_fences_the_transfers_too`, in `tests/transfers/test_lost_rights.py`.
- **Found on the way.** A long revocation that was cut short could not be run again: its first URLs were now unknown, so the rest stayed granted. A revoked location now leaves a record, and revoking it again succeeds.
- **A mistake in the first draft.** The mark also refuses a late `allow`, so the retry of one that had written the mark would have been refused by its own first copy. A commit that would change nothing is now left out.
- **Cost.** A commit takes 24 locations, where it took 64. One small record stays for each location that was revoked.
