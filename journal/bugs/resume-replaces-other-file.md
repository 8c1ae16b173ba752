# A resumed import overwrote another file's rows

- **Found by** a model testing the clients (`resume-replaces-other-file`).
- **Showed** as IDs that held a mixture of two files.
- **Cause.** A resume returned before the claims on IDs were checked.
- **Fix.** A resume checks them too. If another file holds its IDs it is refused, or with `--replace` starts over. Two importers that run at the same
  time, one with `--replace`, are [kept apart too](two-importers-mix-files.md).
- **Test.** `tests/client/test_whole_calls.py`.
- **Cost.** One more scan of the claims.
