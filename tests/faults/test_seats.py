def test_the_promises_hold_while_etcd_seats_pass_from_machine_to_machine(survive, tmp_path):
    survive(106, 5, ["unseat"])
    logs = "".join(path.read_text() for path in tmp_path.glob("run/logs/etcd-*.log"))
    assert logs.count("taking its seat") >= 2
