# A scan never shortened a page that timed out

- **Found by** the full test run on a busy machine, where `test_no_reply_is_longer_than_the_oldest_etcd_passes` failed in three of four runs with "the catalog (etcd) cannot be reached".
- **Cause.** etcd limits a page only by its number of records. After small records the page has grown, and may then meet 10 MB of wide ones. A reply that is too long shortens the page, but only once it arrives. A busy member did not finish it within a call's time limit, so every try asked for the same page.
- **Fix.** After a page that gets no answer, a short read tells whether the catalog is there. If so, the page is shortened, like one that was too long. `get_many` shares that rule.
- **A fix that failed.** Shortening only pages after the first, with no short read, left outages as quick to report as before. But at a load of 200 the same test then failed on a first page, whose length came from an earlier scan.
- **Tests.** `test_a_page_that_takes_too_long_is_asked_for_again_shorter` and `test_an_outage_is_not_taken_for_a_long_page`.
- **Cost.** A scan reports an outage after about 12 s, and not 10.
- **A guess that was not checked.** The keepers' watch of every write may have made the members slow enough for this to show.
