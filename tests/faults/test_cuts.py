from tests.faults.faults import NEED_ISOLATION


def test_the_promises_hold_while_the_network_is_cut_and_disks_are_full(survive):
    survive(103, 8, sorted(NEED_ISOLATION))
