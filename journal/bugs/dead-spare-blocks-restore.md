# A lost catalog cannot be restored while one of etcd's spares is down

This bug is open.

- **Found by** a tester of backups and restores (a model).
- **Shows** as three members that never found the new catalog, so no coordinator serves and `restore` cannot run. `status` asks for two members, though all three run, and only their logs tell why. A member that died long ago has the same effect while it is still in `--members`.
- **Cause.** `may_found` in `keeper/admission.py` needs an answer from every host in `--members`, since three empty disks are no new cluster if their seats have passed to others. No option or message gives the operator's word for an absent host.
- **Way round.** Start the three members without the dead host in `--members`.
- **Why it is not fixed.** Founding without that answer could make a second catalog beside one that has moved. A fix needs a proof that the silent hosts cannot be a quorum, and there was no time for one.
- **Test.** `test_a_lost_catalog_is_founded_anew_while_a_spare_is_down` in `tests/operations/test_etcd_absent_hosts.py`, which is expected to fail.
