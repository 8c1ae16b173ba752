# A private umask locked a user out of their own export

- **Found by** a tester of the fixes (a model).
- **Showed** as exit 0, and files that the user could not read.
- **Cause.** The fix of [nodes-export-ignores-private-umask](nodes-export-ignores-private-umask.md) took the user for a member of the folder's group.
- **Fix.** The client sends its groups. A user who is not in the files' group writes the files itself, if it may. Otherwise the folder's mode stands.
- **Test.** `test_the_files_are_as_private_as_the_users_umask` in `tests/transfers/test_exporting.py`.
- **Cost.** None.
