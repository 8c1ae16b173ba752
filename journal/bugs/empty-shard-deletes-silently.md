# With `--replace`, an empty shard deleted its namesake's rows, and nothing said so

- **Found by** a model testing the fixes to files and imports.
- **Showed** as "imported 100 rows; replaced 100", with 100 other rows gone.
- **Cause.** The deleting is what `--replace` asks for, but it was never reported.
- **Fix.** stderr names each file that is shorter than the one it replaces, with both counts. An empty JSONL file is not refused, since Spark writes such shards.
- **Test.** `test_a_file_replaces_all_the_rows_of_its_namesake` in `tests/client/test_replacing.py`.
- **Cost.** None.
