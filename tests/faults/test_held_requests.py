def test_the_promises_hold_while_requests_arrive_late_and_twice(survive):
    survive(105, 5, ["late"])
