# An export of no rows was a success

- **Found by** a tester (a model).
- **Showed** as a finished, empty export with exit 0 for `--where "label = 'Cat'"`, which every job refuses.
- **Cause.** Nothing looked at the count after a filter.
- **Fix.** Both the client and the nodes' driver refuse before they publish. In a bucket they also remove the empty files and the marker, which would keep the corrected export out.
- **Test.** `tests/transfers/test_exporting.py`, `test_a_filter_that_matches_no_row_is_refused`, and the export to a bucket in `tests/transfers/test_s3.py`. The fault runs record the refusal, and their checker accepts it only if no row of the snapshot passes and nothing was published.
- **Cost.** The refusal comes only after all rows are read. Nodes have a new call, `export.withdraw`, which is not used until an upgrade has ended: before that, a bucket keeps its marker.
- **Rejected.** Deleting a folder's drafts too. A late order to do so could take the drafts from a rerun, and the next export clears them anyway, so `_unfinished` stays.
