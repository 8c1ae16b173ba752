# An empty file to exclude passed

- **Found by** a model testing the clients in this round (`empty-exclude-passes`).
- **Showed** as exit 0 and no word.
- **Cause.** An empty list was taken for no list.
- **Fix.** The client refuses a file with no ID, unless `--allow-unmatched-exclude`. An empty list in Python or over HTTP is still no list, as a
  loop's first round has one.
- **Test.** `tests/client/test_command_line_paths.py`.
- **Cost.** A blocklist that starts empty needs the option.
