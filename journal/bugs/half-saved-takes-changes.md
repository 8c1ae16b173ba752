# A half-saved annotation took deletes and snapshots, and could pass for whole

- **Found by** a tester of the fixes to annotations (a model). The case of `finish` came from reading the routes.
- **Showed** after a `--save-as` was cancelled. A delete, or a snapshot named with `--partial`, was acknowledged, and went with the annotation at the next `--save-as`. After `imports abandon`, which a refusal advised, `--with` read it as whole.
- **Cause.** Only inserts, imports and `--with` asked whether the save was finished.
- **Fix.** So do deletes, named snapshots, and the finishing or abandoning of its import. An automatic snapshot with `--partial` still shows what there is.
- **Nearly broken.** A purge is refused while an import lacks a part below one with its IDs, and the way out was to abandon that import. A save has each ID once, so its gaps now hold up no purge.
- **Test.** `test_a_job_that_is_cancelled_late_keeps_no_name` and `test_a_part_that_a_failed_save_never_wrote_holds_up_no_purge`.
- **Cost.** One more read of etcd for a delete from an annotation that has had an import. A leftover that has a named snapshot from 0.5.0 is no longer replaced, and must be dropped.
