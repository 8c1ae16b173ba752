# A replaced web file was imported as half old and half new

- **Found by** an earlier tester (a model).
- **Showed** as 20,540 old rows and 19,460 new ones, with exit 0, from a server that gives neither an ETag nor a time.
- **Cause.** With no version to compare, every range of the right size counted as a part of the same file. The nodes had the same gap when a feed
  moved: the next node read the earlier parts again, and did not compare them.
- **Fix.** Such a file is downloaded whole and compared with all that was read, before any rows are handed on. Each order for a part carries a digest
  of the parts before it, which a node checks when it takes a feed over.
- **Test.** `test_a_file_with_neither_tag_nor_time_is_not_mixed_with_its_successor` in `tests/readers/test_web_files.py`, and
  `test_a_node_takes_a_feed_over_only_if_the_earlier_parts_are_the_same` in `tests/transfers/test_unsteady_stores.py`.
- **Cost.** Files of such servers take room in `TMPDIR`, and the nodes download one for each call that reads its rows. The test that a server with
  ranges needs no disk now has its server send an ETag.
- **Not chosen.** Fetching the first range again after each batch is cheaper, but misses a successor that starts alike.
