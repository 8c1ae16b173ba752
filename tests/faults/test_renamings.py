from tests.faults.faults import RENAMINGS


def test_the_promises_hold_while_nodes_are_relabelled_twinned_and_retired(survive):
    survive(107, 3, list(RENAMINGS))
