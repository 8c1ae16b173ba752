# A node with no disk mounted was let in once it had been removed as dead

- **Found by** a tester of the operator's tools (a model).
- **Showed** as a healthy cluster with copies under the mount point, which no purge reached after the mount.
- **Cause.** The check of the mount looked only at a member's record.
- **Fix.** It also looks at the departed disks of that name.
- **Test.** tests/operations/test_departed_disks.py: `test_a_node_stays_out_while_its_disk_is_not_mounted`.
- **Cost.** A replacement that keeps its folder on a parent file system of the old mount point is refused until `nodes remove`, as it is before the removal.
