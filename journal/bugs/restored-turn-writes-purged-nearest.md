# A restored import linked late, and wrote a purged ID into `nearest`

- **Found by** a model that followed the journal's leads.
- **Showed** when an import had not yet linked its annotation at the time of the backup, and outlived a purge and a restore.
- **Cause.** In the catalog a purge bars such an import in case it links. In a backup it barred only the linked ones.
- **Fix.** A mend carries that conditional bar too.
- **Test.** tests/data/test_links.py: `test_a_restored_import_that_links_later_leaves_purged_ids_out`.
- **Cost.** Such a mend has format 8, so a purge that ends during the upgrade leaves none.
