def test_the_promises_hold_while_a_machine_is_cut_off_for_minutes(survive):
    survive(118, 1, ["cut"], hold=150)
