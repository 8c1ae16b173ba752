from tests.faults.faults import RECORD_FLIPS


def test_the_promises_hold_while_one_members_keys_and_revisions_are_flipped(survive, tmp_path):
    survive(108, 6, list(RECORD_FLIPS))
    logs = "".join(path.read_text() for path in tmp_path.glob("run/logs/etcd-*.log"))
    assert "rejoining as a learner" in logs
