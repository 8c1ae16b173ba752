# A client's export deleted the files of one that the nodes were writing

- **Found by** an earlier tester (a model).
- **Showed** as a second export that succeeded, and a first that failed. A reading of the code had also suggested that a node which is paused as it
  begins could delete a later export's drafts.
- **Cause.** A client held a lock and the nodes held a key in the catalog, and neither saw the other's. The folder's claim said which rows it was for,
  but not whether their export still ran.
- **Fix.** The claim names its run. A client asks the cluster whether that transfer runs, whichever team has it. A driver reads the claim, asks the
  catalog, and lets its node take over that one run only, so a late node finds a name that it may not replace.
- **Test.** `test_a_folder_is_taken_over_only_once_its_transfer_has_ended` in `tests/transfers/test_exporting.py`, and
  `test_a_node_that_begins_late_takes_over_no_later_run` in `tests/transfers/test_late_writers.py`.
- **Cost.** One more call for each export, and the route `GET /v1/transfers/ID/running`. Processes of 0.5.0 ignore the name, and so do the nodes until
  an upgrade is finished.
- **Not chosen, and left.** A paused node would keep a lock for ever, and a heartbeat would rest on timing. A transfer of another cluster counts as
  ended. A node that is paused in the middle of deleting a stopped export's drafts can still make a resumption of that very export fail, with an
  error.
