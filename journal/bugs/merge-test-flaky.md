# A test waited for a merge that was not due

- **Found by** CI, where `test_a_merge_stays_within_the_memory_of_its_box` gave up waiting for one segment.
- **Cause.** The test's. It sealed 16 equal batches. If the steward looked between the last two, it could merge 15, and one more is too little to be worth
  rewriting them (`tiers._WORTHWHILE`). Holding the last batch back until that merge left two segments, both times that it was tried.
- **Fix.** The last seal has an eighth of the rows, so a merge of all 130 MB follows it in every order of events. The size, the deadline and the bound are unchanged.
