# A fallback was given up though repair would have ended it

- **Found by** a reader of the code (a model).
- **How it showed.** In process, while a purge waited: after four seals that missed the third disk, or beside another collection's file that fitted nowhere. And with no purge, on a nearly full disk that still had room for the collection's own files.
- **Cause.** Setbacks were counted whatever repair did, and room was judged for all collections together.
- **Fix.** The count starts again whenever one of the files that lacked a copy at first gets it, or is still being copied. Those files only get fewer, so the wait ends. A purge goes by its own collection's files, and a full disk first takes the copies that fit.
- **Test.** `tests/coordinator/test_fallback_keeper.py`.
- **Cost.** Beside a slow disk, a purge waits for the whole repair.
