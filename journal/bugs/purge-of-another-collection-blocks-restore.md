# One collection's purge blocked another's restore

- **Found by** a model reproducing the list of known bugs (`purge-of-another-collection-blocks-restore`).
- **Showed** as a refusal of one of sixty collections, none of which had been purged.
- **Cause.** A purge's mark was kept under three digits of the uid.
- **Fix.** It is also kept under the whole uid. The short mark, which 0.3.0 still reads, counts only where no whole one explains it.
- **Test.** `tests/data/test_purge_lost_files.py`, on marks.
- **Cost.** One small record stays for each collection that was ever purged. Marks that 0.3.0 wrote are still shared.
