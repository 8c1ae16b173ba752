# A pattern read hidden drafts, and `delete` took an old list

- **Found by** a model testing the clients (`pattern-reads-hidden-drafts`).
- **Showed** as 500 rows deleted by `--ids 'lists/*'`, where the list had 10 and its copy in `.ipynb_checkpoints` had 500.
- **Cause.** A wildcard matched a leading dot, and the rule for hidden names applied only inside a folder.
- **Fix.** A hidden file or folder, or a writer's own such as `_temporary`, is left out and named, unless a part of the pattern spells its start.
- **Test.** `tests/readers/test_listing.py`.
- **Cost.** A pattern that was meant to take such files must name them.
- **Since.** Only exact names of leftovers are now passed over, and rows under any other dot name are refused ([why](../which-files.md)).
