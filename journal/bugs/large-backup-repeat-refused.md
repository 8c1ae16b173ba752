# The repeat of a request for a large backup was refused

**Found by** the developers, and listed as a known issue of 0.5.0.

**How it showed.** If the backup was over 768 KiB compressed, the repeat got 412, which means that nothing was done.

**Cause.** An answer had to fit one record of the catalog.

**Fix.** The backup is kept in a file until it is saved or released (failed-backup-releases-saved-one.md). A repeat after that gets 409, which says that it was carried out.

**Test.** `test_the_answer_with_a_large_backup_is_kept_for_its_repeat`. It had asked one record to hold the answer, which etcd cannot. It now sends the request twice to a cluster, and compares the replies.
