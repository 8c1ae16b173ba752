# With a spare layout, accept-loss dropped rows that had three copies

- **Found by** a tester of the fixes to losses (a model). The fix of `lost-segment-takes-sound-rows.md` caused it, and no release had it.
- **How it showed.** While one of three machines was away, 560,000 of a tablet's 1,200,000 rows were deleted. The other two lost their disks. Plain `accept-loss` then dropped the 640,000 untouched rows.
- **Cause.** The list of outdated rows was too long for the layout, so it went to a file with the same two copies as its segment. The layout was then small, and its spare survived in the catalog. So the only gap was the delete's segment. A fallback with no row for any gap was passed over, and a segment with no list takes all older rows with it.
- **Fix.** Where a list is lacking, any fallback in reach is used before older rows are dropped. If it has noted the writes' IDs, only those rows go. Otherwise the command asks for `--keep-outdated`. Lists that survive still come first here, since they are exact and need no option. The cost is one more read of the fallback by `accept-loss`.
- **Test.** `test_older_rows_outlive_a_list_of_outdated_rows_from_the_outage` in `tests/data/test_fallbacks.py`. Without the fix, one case loses 1,950 rows and the other is not refused.
