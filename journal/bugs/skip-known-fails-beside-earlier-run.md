# `--skip-known` failed if one of its files became known while it examined them

- **Found by** a tester of transfers (a model). Release 0.5.0 served it.
- **Showed** as exit 2 with "run this again", which a detached or nightly run cannot do.
- **Cause.** The check that keeps such a run from writing the file again only refused.
- **Fix.** The run gives up its empty import and begins again, as one that is out of turn does.
- **Test.** `tests/transfers/test_known_files.py`: `test_a_slow_run_does_not_write_files_that_have_become_known`, which had expected the refusal.
- **Cost.** The files are examined once more.
