# Counting a tablet's hidden rows failed beside a segment of format 1

- **Found by** the model test of segments, in a full run of the tests.
- **How it showed.** `segment.hidden_shares` raised a KeyError for the column of widths.
- **Cause.** Segments from before release 0.4.0 have no widths. A node adds them when it opens a file, so no failure was seen on a cluster. But the function's neighbours take keys as they are stored, and it did not.
- **Fix.** Versions without widths count as equally wide, by the rule that nodes use, and only the keys that every format has are joined. It costs nothing.
- **Test.** `test_every_snapshot_reads_as_the_model` in `tests/storage/test_versions.py`, unchanged.
