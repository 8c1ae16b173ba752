import pytest

from tests.faults import power


def test_what_was_acknowledged_outlasts_power_cuts_that_drop_unsynced_writes(survive):
    if not power.can_fail():
        pytest.skip("disks that lose power need root, namespaces, loop devices and ext4")
    kinds = ["kill", "blackout_twice", "blackout_wipe"]
    survive(501, 3, kinds, hold=0.3, more=["--volatile", "--savers", "--restore", "--pace", 3])
