# A burst of transfers passed the limit

**Found by** a tester (a model), while the promises were being listed.

**How it showed.** A team that started 160 at once ran all of them, with a limit of 100.

**Cause.** They were counted by a read that the transaction did not compare.

**Fix.** It requires that none has started since the count, and otherwise counts again.

**Test.** `test_a_burst_of_transfers_stops_at_the_limit`.

**Cost.** A coordinator records its new transfers one at a time.
