# An export by the nodes ignored its user's umask

- **Found by** a tester of Slurm (a model).
- **Showed** as folders of mode 1777 and files of 664 in a site's scratch, under umask 077.
- **Cause.** The nodes copied the mode of the folder around, whoever asked.
- **Fix.** The client sends its user ID and umask. The nodes leave out those whom that umask keeps from reading. Applying the umask as it is would have been wrong: nodes usually run as another user, so 077 would lock the asker out, and 022 would keep a team from deleting its own export. In a folder that everyone may write to, such nodes cannot tell the asker from the others, so they refuse and the client writes.
- **Test.** `test_the_files_are_as_private_as_the_users_umask` in `tests/transfers/test_exporting.py`.
- **Cost.** A new header. A client of 0.7.0 sends none, and gets the old modes.
