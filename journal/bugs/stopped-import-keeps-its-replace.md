# A table's import deleted another table's rows without `--replace` (fixed)

- **Found by** a tester.
- **Showed** when `import --replace` of a new table in an old one's place was stopped, and run again without the option, as by a user who has seen the mistake. The old table's rows were deleted. The other way round, `--replace` was ignored.
- **Cause.** Whose rows an import deletes is in its plan, and a run on the same files took over the plan.
- **Fix.** Each run works out which table it follows, and resumes only an import that follows the same.
- **Two more with that record.** A Lance table's key came from its first file. So two first imports that overlapped, with an overwrite between them, had two keys, and the slower one brought deleted rows back. A first import now takes the key of an unfinished one that it continues.
  And a snapshot listed tables by their places. It kept a table that had been moved under both, and lost one whose place another had taken.
- **Left.** Two such first imports that both examine the table at once still get two keys. The next import joins them.
- **Tests.** `test_a_stopped_import_does_not_decide_whose_rows_the_next_deletes` and the two after it, in `tests/transfers/test_table_versions.py`.
