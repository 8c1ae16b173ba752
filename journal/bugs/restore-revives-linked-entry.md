# A restore took back a link, and a resumed purge missed the annotation

- **Found by** a model that followed the journal's leads.
- **Showed** as a purged ID in `nearest` for good, if the link was made after the backup and the catalog was lost during the purge. Later purges missed it too.
- **Cause.** The link was only in the annotation's record, which the restore took from the backup.
- **Fix.** Declared links also have a table of their own, which the roll carries. A restore adds them to the backup's annotations, and purges use them for those that only backups have.
- **Test.** tests/data/test_links.py: `test_a_link_holds_for_an_earlier_backup`, with a steward that waits, so the order is fixed.
- **Cost.** A new roll after each link.
