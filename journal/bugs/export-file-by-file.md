# An export that was imported file by file got another digest

- **Found by** a model testing the clients (`export-file-by-file`).
- **Showed** as 4 partitions in place of 2.
- **Cause.** The size at which to split came from the rows of one command.
- **Fix.** It comes from the export's rows.
- **Test.** `tests/client/test_whole_calls.py`.
- **Cost.** None that was noticed.
