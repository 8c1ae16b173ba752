# A node that was upgraded before the coordinators was let in on an unmounted path

- **Found by** a model testing the fix of `three-ways-to-a-wrong-disk` (`upgraded-node-has-no-mount`).
- **Showed** as 12 files under a bare mount point, with `status` healthy.
- **Cause.** Its only join went through a coordinator of 0.3.0, which drops the mount from the record.
- **Fix.** The check that each node makes every 10 s also says so if its record has no mount, and the node joins again.
- **Test.** `tests/operations/test_node_names.py`. **Cost.** None.
