# Two coordinators overwrote each other's mark over SFTP

- **Found by** a reader of the code (a model).
- **How it showed.** Two coordinators meet a new recovery location together. The first puts its mark in the catalog, and the second then replaces the file. No coordinator finds the location after that, so backups and purges wait.
- **Cause.** A create was a check and then fsspec's `mv`, which uses an extension of SFTP that replaces the target.
- **Fix.** It uses the protocol's own rename, which fails if the name is taken.
- **Found on the way.** Against a real SFTP server no call worked at all: fsspec hands our option `use_listings_cache` to paramiko, which refuses it. SFTP no longer gets that option.
- **Not chosen:** a mark that follows from the catalog, so that both write the same. An unmounted share would then get the right mark too.
- **Test.** `test_of_two_that_find_a_name_free_over_sftp_the_first_keeps_it`.
- **Cost.** None. Plain FTP has no such rename, so there a create is still a check and a write.
