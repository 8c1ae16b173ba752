# Two coordinators that were cut off handed a job to each other

- **Found by** a model testing the hand-over of jobs (`two-cut-coordinators-trade-a-job`).
- **Showed** as 2 and 4 of 12 jobs that were refused, while the third coordinator was well.
- **Cause.** A coordinator stayed away from a job for 3 s after its own offer. When the second one offered it, the first raced the third for it, and had no offer left.
- **Fix.** While it is cut off, the 3 s count from when it last saw another driver.
- **Test.** `test_a_coordinator_that_is_still_cut_off_leaves_anothers_offer_to_the_third` in `tests/cluster/test_standstills.py`.
- **Cost.** Such a coordinator adopts that job 3 s later if its driver dies.
