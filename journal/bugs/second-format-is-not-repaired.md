# Segments of file format 2 could not be copied

- **Found by** the fault run that retires a machine (`tests/faults/test_renamings.py`), before the format was released.
- **Showed** as a drain of over two minutes, and "its header has the wrong digest" for each copy that repair ordered.
- **Cause.** A node copies a file by fetching its sections and packing them again, always in format 1.
- **Fix.** It packs them in the format that gives the file's digest.
- **Test.** `tests/data/test_failing_disks.py`.
- **Cost.** A copy of a file in format 2 is packed twice.
