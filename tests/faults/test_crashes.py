def test_the_promises_hold_while_processes_die_and_pause(survive):
    survive(101, 9, ["kill", "restart", "pause"])
