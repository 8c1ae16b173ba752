# The repeat of a request with a long answer got 412

- **Found by** a model listing the promises (H15 in [promises-settled.md](../promises-settled.md)). It has no script.
- **Showed** as 412, which means "not carried out", for the repeat of a request that made a snapshot with 80 attributes. A client then asks anew.
- **Cause.** `Once` kept no answer over 4 KB. The repeat may not write, so it had one only if its handler found the earlier work by itself.
- **Fix.** A long answer is kept compressed, in a field that 0.3.0 passes over. A record holds 768 KiB of that, which the widest schema fits.
- **Test.** `tests/data/test_long_answers.py`.
- **Cost.** Long answers count against the 32 MB that a coordinator records for a team in a window: about 800 jobs with 64 KB of random text as a filter.
- **Left.** A catalog backup that passes 768 KiB compressed is not kept. Its repeat gets 412 and says why. Asking anew is right there: a backup releases nothing until it is said to be saved.
  Two fixes were weighed and not tried. More records only move the limit, as a backup can be as large as the catalog. Making the backup again lets a late copy of a request hold files.
  The recovery location could hold the answer, but only where there is one, and each such copy would need its own expiry. That was not built.
  `test_the_answer_with_a_large_backup_is_kept_for_its_repeat` is expected to fail.
