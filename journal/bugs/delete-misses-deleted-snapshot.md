# A delete did not name a deleted snapshot that a kept job held

- **Found by** a model reading the code, as a lead.
- **Showed** as "no snapshot holds any of them", while the job's assignments still had the rows.
- **Cause.** A job can be kept after its snapshot was deleted, and only listed snapshots were searched.
- **Fix.** Pinned ones are searched too.
- **Test.** `tests/data/test_purge_lost_files.py`.
- **Cost.** One more read of etcd for a delete.
