# `--out` destroyed an input

- **Found by** a model testing the clients (`out-overwrites-input`).
- **Showed** as 5,000 vectors replaced by 10 picks.
- **Cause.** Outputs were compared with the arguments as typed.
- **Fix.** They are compared, by device and inode, with the files that are really read: rows, metadata and lists. An earlier output that a folder's
  reading leaves out may still be replaced. Outputs are also synced before their rename.
- **Test.** `tests/client/test_command_line_paths.py`.
- **Cost.** Lists are found twice if an output exists.
