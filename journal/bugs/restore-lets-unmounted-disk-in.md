# A node with no disk mounted joined the empty catalog, and stayed after the restore

- **Found by** a tester of backups and restores (a model).
- **Showed** as a healthy cluster, and a purge that was done while that disk had the rows.
- **Cause.** The empty catalog has no record to compare the mount with, and the restore expected a missing disk only if its name was free.
- **Fix.** A node's record has its folder. The restore puts the missing disk in the place of a member that lies under its mount point, and that node is then refused. Any other disk whose name is taken departs.
- **Test.** tests/operations/test_departed_disks.py: `test_a_node_stays_out_while_its_disk_is_not_mounted`.
- **Cost.** None.
