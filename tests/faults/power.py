"""Disks that forget what was not synced when their power fails. They need a mount namespace; see `network`.

Each is an ext4 image in memory. A file system that is shut down writes neither its pages nor its journal.
"""

import fcntl
import functools
import os
import shutil
import struct
import subprocess
from pathlib import Path

from tests.faults import network

_SIZE = 3 << 30
# As late as ext4 may write: no commit by the clock, and no data along with a commit or a rename.
_OPTIONS = "loop,discard,commit=3600,data=writeback,noauto_da_alloc"
_SHUT_DOWN, _WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)


@functools.cache
def can_fail():
    if not (network.can_isolate() and shutil.which("mkfs.ext4")):
        return False
    probe = "mount -t tmpfs disk /tmp && mkfs.ext4 -q /tmp/image 16m && mount -o loop /tmp/image /tmp"
    return subprocess.run(network.isolated(["sh", "-c", probe]), capture_output=True).returncode == 0


def make_disk(folder):
    """The image lies in the folder that it covers."""
    network.mount_disk(folder)
    with (folder / "image").open("wb") as image:
        image.truncate(_SIZE)
    subprocess.run(["mkfs.ext4", "-q", folder / "image"], check=True)
    _mount(folder)


def flush(folder):
    subprocess.run(["sync", "--file-system", folder], check=True)


def fail(folders):
    """Nothing may be running on them. Each comes back with what it had synced."""
    for folder in folders:
        (folder / "unsynced").touch()
        _shut_down(folder)
    for folder in folders:
        subprocess.run(["umount", folder], check=True)
        _mount(folder)
        assert not (folder / "unsynced").exists(), f"{folder} has kept a file that was never synced"


def _mount(folder):
    subprocess.run(["mount", "-o", _OPTIONS, folder / "image", folder], check=True)


def _shut_down(folder):
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        # On any other file system, this would stop the machine's own disk.
        device = os.fstat(descriptor).st_dev
        image = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file")
        if not image.exists() or image.read_text().strip() != str(folder.resolve() / "image"):
            raise RuntimeError(f"{folder} is not one of these disks")
        fcntl.ioctl(descriptor, _SHUT_DOWN, _WITHOUT_FLUSH)
    finally:
        os.close(descriptor)
