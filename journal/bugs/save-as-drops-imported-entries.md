# `--save-as` drops an annotation with acknowledged entries

- **Found by** a tester of annotations (a model).
- **Shows** when a job is cancelled while it saves, someone imports entries under that name, and a second `--save-as` replaces it all.
- **Cause.** An annotation counted as a failed job's leftover for as long as that job's import was unfinished, whatever else it had taken.
- **Fix.** A half-saved annotation takes no insert and no other import, so there is nothing to lose. One that 0.5.0 let another import into is not replaced.
- **Test.** `test_a_job_that_is_cancelled_late_keeps_no_name`.
- **Cost.** One more read of etcd for an insert into an annotation that has had an import. It was not timed.

We first meant to look for other writes before the drop. But a sealed insert leaves no record, and the look would race with the next one. The refusal has no race, since a save that has ended never begins again.
Entries that 0.5.0 let a plain insert add to a leftover cannot be told from the job's own, and still go with it.
