def test_the_promises_hold_while_disks_are_lost_or_damaged_and_nodes_replaced(survive):
    survive(102, 7, ["wipe", "old_disk", "flip", "flip_offline", "replace_node"])
