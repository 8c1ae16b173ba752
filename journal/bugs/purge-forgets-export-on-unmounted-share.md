# A purge forgot a stopped export whose share was not mounted

- **Found by** a tester of the fixes to stopped exports (a model).
- **Showed** as a purged row in the export's folder, after two purges that were done and named nothing.
- **Cause.** A missing path counted as a deleted folder, so the record went although no node had seen the place.
- **Fix.** An export notes the inodes of its folder and of those above it on the same device. Its record goes only if some node finds the export's claim, or finds that the nearest folder which is left is the same one. Otherwise the purge names the folder. Requiring the folder itself would have named every one that its user had deleted, and a mount point can be a location's root, so that root proves nothing.
- **Test.** `test_a_share_that_is_not_mounted_is_named_until_it_is` and `test_a_folder_that_its_user_has_deleted_is_not_named`, in `tests/transfers/test_stopped_exports.py`.
- **Cost.** A new call to nodes, once in an export to a folder and once for each machine in a sweep, and the field `landmarks`. A deleted folder is named until an admin clears it if its export began during the upgrade, or if its share numbers its files anew at each mount.
