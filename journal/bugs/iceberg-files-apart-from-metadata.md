# Iceberg's deleted rows came back if its metadata was not above its files (fixed)

- **Found by** a tester (a model), with tables that PyIceberg wrote.
- **Showed** as 60 rows of a table that had 30, in four ways: `write.metadata.path`, a `write.data.path` outside the table, a link to the folder `data`, and a table that is a whole web site. Release 0.6.0 noticed the last.
- **Cause.** A table was known only by a folder `metadata` above the path as it was typed, and the top of a site was not looked at.
- **Fix.** A file is known by itself if all its columns have field IDs and it has Iceberg's kind of name. Either sign alone is common: Protobuf's writers number their columns, and files get renamed.
  For other files, and for Delta, the folders above a link's target count too, and so does the top of a site. A failure there refuses nothing, since those names may be another service's.
- **Tests.** `test_icebergs_files_are_known_far_from_its_metadata`, `test_a_link_into_a_table_does_not_hide_its_log` and `test_a_table_may_be_a_whole_site`.
- **Cost.** Files that were copied out of such a table need `--as-given`. A web import makes up to five more requests.
- **Left.** Files with other names, as `add_files` leaves them, whose metadata lies elsewhere.
