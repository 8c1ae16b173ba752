# `--keep-outdated` brought back rows that were known to be outdated or purged

- **Found by** a reader of the code (a model).
- **How it showed.** Once an outage had filled the room for fingerprints, all later deletes and replacements were undone, and so were purges.
- **Cause.** A replay used only the fallback's notes, and not the lost segments' lists of outdated rows. Purges shared the room with other writes.
- **Fix.** After a replay that lacks a write, the lists delete the older rows that they name. A purge of up to 65,536 IDs is noted whatever room is left. A larger one can still be undone with that option, and the report then asks for it again.
- **Test.** `test_keeping_outdated_rows_brings_back_none_that_a_list_names` and `test_no_purge_is_undone_after_a_long_outage`.
- **Cost.** Up to 256 KiB in the catalog for each unfinished purge of an outage.
