# The shell's words went to `--from` wherever they stood

- **Found by** a model testing the clients in this round (`exclude-glob-becomes-input`, `repeated-from-reorders-files`).
- **Showed** as test rows that were picked, and as files read in another order.
- **Cause.** Every bare word was appended to the paths of `--from`.
- **Fix.** Paths keep the order of the command line. A bare word after a list's option is refused.
- **Test.** `tests/client/test_command_line_paths.py`.
- **Cost.** None that was noticed.
