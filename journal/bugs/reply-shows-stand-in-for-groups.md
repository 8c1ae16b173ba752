# Replies had a stand-in for `group_parameters`

- **Found by** the author of an earlier fix (a model), which caused it.
- **Showed** as `[["$(1 names)", 0.0]]` in the replies to submitting, keeping and cancelling a job. Release 0.5.0 gave the real pairs.
- **Cause.** Those replies are recorded in etcd for their repeats, where no purge reaches, and the client got the recorded form.
- **Fix.** A route can complete its reply after it is recorded or looked up. The names come from the request's file, so a repeat after a purge lacks them.
- **Test.** `test_replies_and_their_repeats_name_the_groups_until_a_purge` in tests/data/test_purge_lineage.py.
- **Cost.** One more read of the record and the file, for such jobs only. As with any long field, the stand-in is shown while that file is out of reach.
