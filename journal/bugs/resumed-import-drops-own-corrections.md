# A resumed import lost its corrections to a copy of its own first file

- **Found by** a tester of the fixes to imports (a model).
- **Showed** when a folder's import stopped, its good file was imported alone, and the folder was then finished. No correction in its later file took effect. Release 0.5.0 had them.
- **Cause.** Since [imports take effect in the order of their beginnings](overlapping-runs-lose-corrections.md), the second copy of the good file outranked all of the folder.
- **Fix.** An import whose files are all among those of a wider, earlier one that is unfinished and has written rows is an *excerpt*. That is settled before its first part. It still loses to later imports, but outranks no earlier one.
- **Set aside.** Beginning the folder again would undo deletes and purges. A new rank for its remaining parts would put them above its own later files. Taking the excerpt out of the order altogether would let it write over later imports when it is resumed.
- **That fix was too narrow**, as a tester (a model) showed: together with a new file the good one was no excerpt, and won. The resumed import also undid deletes of an excerpt's rows.
  Now each file is judged by itself, when the plan is made. It is an excerpt if an unfinished import has it before a file that the new import lacks. The nodes put no other file in its parts.
  Once an insert or a delete has followed an excerpt's row, no earlier import writes that ID.
- **Left.** Any earlier, unfinished import can write over an excerpt's unchanged rows, as in 0.5.0.
- **Tests.** `tests/transfers/test_overlapping_runs.py`: `test_some_files_of_a_stopped_import_lose_to_its_corrections_and_to_later_ones`, `test_a_file_of_a_stopped_import_loses_to_its_corrections_beside_a_new_file` and the one after it; a model in `tests/storage/test_versions.py`.
- **Cost.** Bit 61 of a row's origin, two fields in the plan, and one more request beside an unfinished import.
