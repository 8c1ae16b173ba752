# One collection's lost file stopped every backup

- **Found by** a model reading the code, as a lead.
- **Showed** as exit 3 and no file, with one layout or unsealed batch out of reach.
- **Cause.** A backup sealed every collection and read every layout, or failed.
- **Fix.** It goes on without what is on no running node, is not whole, and releases nothing. A restore names a collection that lacks writes. Purges still waited for an unreadable layout, until `unreadable-layout-stalls-purges`.
- **Test.** `tests/data/test_purge_lost_files.py`, on a lost file, and on what a purge names.
- **Cost.** Such a backup lacks the segments of a collection whose layout was out of reach.
