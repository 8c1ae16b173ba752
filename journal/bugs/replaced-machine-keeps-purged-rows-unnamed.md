# A replacement's name wiped out the record of the old disk

- **Found by** a tester of the operator's tools (a model).
- **Showed** after a dead machine was replaced under its label. Neither `status` nor a purge named the old disk, which kept the purged rows.
- **Cause.** Departures went by the node's name, and any join of that name deleted the record.
- **Fix.** They go by disk. One whose name is taken is shown, and cleared, as `NODE@DISK`. A disk that is swapped under a member, or while the catalog is lost, departs too.
- **Test.** tests/operations/test_departed_disks.py: `test_a_replaced_disk_is_named_and_cleared_apart_from_its_node`, `test_a_disk_that_was_replaced_while_the_catalog_was_lost_is_named` and `test_a_folder_that_was_emptied_in_its_place_is_not_named`.
- **Cost.** A node's record gains `place`. A swapped disk needs one `nodes remove`.
- **Left.** An empty folder at the same host, path and file system counts as the old one, emptied. So a folder that a person has moved aside is not named, and nor is a swapped disk whose file system reports the same ID, as XFS does on the same device.
