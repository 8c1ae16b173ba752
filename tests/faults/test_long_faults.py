def test_the_promises_hold_through_faults_that_outlast_leases_and_caches(survive):
    survive(114, 3, ["cut", "cannot_call", "pause"], hold=35)
