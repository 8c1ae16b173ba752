# An election prolonged the request window

**Found by** a tester (a model), while the promises were being listed.

**How it showed.** 91 s after a write, with a window of 60 s, a new write with the same request ID got 200 and stored nothing. By the code, the 412s after a restore lasted too long in the same way.

**Cause.** These records ended with a lease, and each new leader of etcd gives every lease its whole time again.

**Fix.** Such a lease is listed under a ticket, and the steward's tick revokes it once the horizon has passed (`clock.lease_until`). That covers receipts without a ticket, restored receipts, the window after a restore and the IDs of deleted jobs. The records themselves are unchanged. Those of finished imports, purges and transfers keep plain leases, since a longer life harms nobody.

**Test.** `test_the_request_window_ends_by_the_clusters_clock_whatever_the_leases_say`.

**Cost.** A coordinator that takes writes makes one lease and one small record about every second.
