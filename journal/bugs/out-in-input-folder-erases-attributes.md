# Picks that were saved in the input's folder erased their rows' attributes

- **Found by** a tester of the clients (a model).
- **Showed** as 20 rows that lost `lang` in the next import, with exit 0.
- **Cause.** A result with vectors passed for one more shard, and a repeated ID with the same vector counted as no loss.
- **Fix.** The rule for [entries](annotation-files-erase-each-other.md) holds for medoid's own results and exports among rows: none may replace a row of an earlier file and lack one of its columns.
- **Considered.** The same rule for every file. A user's own corrections may have fewer columns, and the manual lets them win.
- **Test.** `test_saved_picks_erase_no_attribute_of_their_rows` in `tests/readers/test_whole_input.py`.
- **Cost.** The IDs are read once more, if such a file is there.
