# A small Parquet file with much text took all of a client's memory

- **Found by** a review of the known issues (a model).
- **Showed** as a file of 2 MB that the nodes refused, and that the client then unfolded to 5 GB at once.
- **Cause.** Batches were sized by their vectors, and cut down only after they had been read.
- **Fix.** Parquet's texts are read 256 rows at a time, dictionaries are measured before they are spelt out, and a batch ends early past 128 MiB. That file is now read with a peak of 842 MiB.
  The nodes cut as before, since they have a bound of their own, and must agree with nodes of another release.
- **Considered.** `RLIMIT_DATA` on the command, and no second try by the client, which was built first. It refuses a sound file, and leaves Python's callers unbounded. Reading all texts as dictionaries would hash every caption.
- **Left.** One compressed batch of an Arrow file, one Parquet page, and 256 cells are each still unfolded whole.
- **Test.** `test_a_small_file_with_much_text_is_read_in_bounded_memory` in `tests/readers/test_whole_input.py`.
- **Cost.** Three alternate runs on a busy machine, for a million rows with text IDs and captions: 1.00 to 1.18 CPU seconds, against 0.87 to 1.29 before. The parts were the same. An unfinished import with such long texts is cut anew.
