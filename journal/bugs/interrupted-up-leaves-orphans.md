# Ctrl-C during `up` left processes that `down` could not stop

- **Found by** a model testing the operator's tools (`interrupted-up-leaves-orphans`).
- **Showed** as nodes with no pid file, and every later `up` failing on their ports.
- **Cause.** The processes' parents outlived `up` and its lock, and had made no pid files yet. The next `up` started twins, which took the pid files and lost the ports.
- **Fix.** The parents inherit the folder's lock, and let go once every child has its pid file.
- **Test.** `tests/operations/test_cluster_folder.py`.
- **Cost.** None.
- **Tried** passing the lock as standard input. Python will not start if that is a folder.
