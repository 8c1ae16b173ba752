# One nearly full disk stopped a drain

- **Found by** a model testing storage (`nearly-full-stops-repair`).
- **Showed** as the same files sent to that disk twice a second, for ever, while `status` was healthy.
- **Cause.** A probe of 1 MB, or any small write, cleared "full". Repair then chose the same home again.
- **Fix.** A disk is full until the largest write that failed would fit. A node that fails to copy a file is that file's last choice for a minute, whatever the reason.
- **Tests.** `tests/storage/test_disk_faults.py`, `tests/data/test_drains.py`.
- **Cost.** Such a disk gets no repairs, even small ones, and `status` is unhealthy until it has the room. That was [a bug of its own](empty-disk-stays-full.md), and repair now compares each file with the free room.
