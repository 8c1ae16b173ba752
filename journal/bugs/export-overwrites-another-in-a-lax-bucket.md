# In a bucket that ignores conditional writes, one export replaced another

- **Found by** a tester of connectors (a model).
- **Showed** as two exports with exit 0, and none of the finished one's rows.
- **Cause.** Any store that did not answer 501 was trusted.
- **Fix.** An export first writes one trial object twice, and is refused if both writes succeed. Writing the marker twice would have been shorter, but a late attempt could then mark a finished export anew. A new cluster tries its recovery location in the same way.
- **Test.** `test_an_export_finds_out_that_a_store_ignores_them` and `test_a_new_cluster_finds_that_out_of_its_recovery_location` in `tests/storage/test_conditional.py`.
- **Cost.** Four more calls for each export to a bucket. A recovery location that is in use already is not tried again.
