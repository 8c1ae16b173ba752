# With `PYTHONUNBUFFERED`, stdout could be cut short

- **Found by** a model testing the clients in this round (`stdout-cut-short`).
- **Showed** as a part of the IDs, with exit 0.
- **Cause.** An unbuffered write may take only some bytes.
- **Fix.** The command puts a buffer under stdout.
- **Test.** `tests/client/test_command_line_paths.py`.
- **Cost.** None that was noticed.
