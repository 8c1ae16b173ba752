# A second reader mixed two versions of a file

It came with [the second readers](../many-parts.md#the-last-files), and was never released.

- **Found by** a tester who had not written them (a model), by reading, and then shown by a test.
- **How it showed.** A Parquet file was replaced during its import by one of the same size and footer, as when a few vectors are corrected. The import ended well, with early rows of the old file and late rows of the new one. A lone reader refuses that, or reads one version.
- **Cause.** The second reader skips the earlier parts, and trusted the check of the file's tags. But that check allows another tag on the web if the file's ends are the same, [for mirrors](nodes-refuse-mirrors.md), and a copy in a folder may keep its time.
  A lone reader is safe for other reasons: it compares all that it has read with the new bytes, or holds the old file open. The journal's "what a lone reader has to go by too" was wrong.
- **Fix.** Each part names the file's *edition*: a web file's exact tags, unless it had to be downloaded, or a local file's inode and change time. Any reader whose edition is not that of the part before reads the earlier parts again, and compares them.
  That covers a change after the skip too.
- **Not chosen.** Comparing with the tags that were examined fails if the first reader was given another version. Never skipping gives up the gain.
- **Test.** `test_a_reader_that_skips_mixes_no_two_versions` in `tests/transfers/test_racing.py`.
- **Cost.** Mirrors with tags of their own, and mounts whose inodes differ between machines, get no skipping.
- **What is left.** A server that gives new bytes under the same tags, as within the second of a `Last-Modified`, misleads any reader.
