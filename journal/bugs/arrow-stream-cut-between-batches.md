# An Arrow stream that was cut between two batches was read as whole

- **Found by** a review of the known issues (a model).
- **Showed** as fewer rows, with exit 0 and no note.
- **Cause.** Release 0.5.0 stopped asking for the end mark, which the format makes optional. But a writer that is killed leaves whole batches and no mark.
- **Fix.** A stream without the mark needs `--as-given`, unless it has just one batch, as a serialised schema and batch have. That one is read with a note, and refused if another shard has the mark.
- **Considered.** Refusing only beside shards that have the mark, which was built first. A lone cut file, the usual case, then got only a note.
- **Left.** A lone stream that was cut after its first batch has the bytes of a whole one, and gets only the note.
- **Test.** `test_a_stream_that_is_cut_between_two_batches_is_refused` in `tests/readers/test_whole_input.py`.
- **Cost.** Downloads from release 0.4.0 with several batches need `--as-given`, as they lack the mark. As lists, they must be saved again.
