# One collection's unreadable layout stalled the purges of all

- **Found by** a model fixing `lost-file-stops-every-backup`. It has no script.
- **Showed** as a purge of a sound collection that stayed `collecting`.
- **Cause.** A segment's name did not tell its collection. While any layout was unread, any segment might be in it, so garbage collection deleted none.
- **Fix.** A segment's name has the first 8 digits of its collection's uid. Only those that an unread layout may list are spared, and a purge watches no other collection's.
- **Test.** `tests/data/test_purge_lost_files.py`: `test_an_unreadable_list_of_files_does_not_stall_the_purge_of_another_collection`.
- **Cost.** 9 bytes a name. Segments that 0.3.0 or earlier wrote still do not tell, and a purge that meets an unlisted one waits as before, and names the collection.
