# A backup from an outage kept none of a collection's segments

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** A backup was made while a layout's five machines were off. After `restore --skip-lost` they came back, `status` was healthy, and 30 s later the rows were gone from every disk, though the backup was still kept. A drop or a merge did the same.
- **Cause.** The backup's hold could name only the layout. Everything else took that list for complete.
- **Fix.** A hold with a layout and no segment is known to be incomplete. Until the layout has been read, garbage collection spares every segment that may be the collection's, as it does for a live one.
  Once a survey finds the layout, its segments count among the backup's files, so they are repaired, drained and reported too.
- **Not chosen:** writing the completed hold back. That would race with purges' mends and with the roll, and a new steward can simply read the layout again.
- **Test.** `test_a_backup_that_could_not_read_a_layout_keeps_and_repairs_its_segments`.
- **Cost.** While such a backup's layout is out of reach, that collection's replaced segments stay on the disks. `status` names the backup meanwhile.
