"""The file format and a node's folder."""

import errno
import itertools
import os
import stat

import pytest

from medoid.errors import BadRequest, Error, Unavailable
from medoid.storage import container
from medoid.storage.container import Container, Damaged, pack
from medoid.storage.disk import Disk

FILE = pack([b"first", b"", b"x" * 100])


def test_every_flipped_or_missing_byte_is_noticed():
    for place in range(len(FILE.data)):
        flipped = bytearray(FILE.data)
        flipped[place] ^= 0x10
        for data in (flipped, FILE.data[:place]):
            with pytest.raises(Damaged):
                Container.over(memoryview(data), FILE.digest).sections()
            with pytest.raises(Damaged):
                Container.over(memoryview(data), FILE.digest).verify()


def test_the_format_is_fixed_and_a_later_one_is_refused():
    assert FILE.digest == "5f15e143ae9f8ff08f175286791dca1c"
    file = pack([b"new"], container.FORMAT + 1)
    with pytest.raises(Error, match="format 5; this release reads up to 4"):
        Container.over(file.data, file.digest)


def test_a_write_syncs_the_file_then_renames_it_then_syncs_the_folder(tmp_path, monkeypatch):
    disk, seen = Disk(tmp_path), []
    monkeypatch.setattr(
        os, "fsync", lambda fd: seen.append((stat.S_ISDIR(os.fstat(fd).st_mode), (tmp_path / "a.5").exists()))
    )
    disk.write("a", 5, FILE.data)
    assert seen == [(False, False), (True, True)]
    assert list(map(bytes, Disk(tmp_path).read("a", FILE.digest, [2, 0]))) == [b"x" * 100, b"first"]


@pytest.mark.parametrize("failing", [0, 1])
def test_a_failed_fsync_is_a_refused_write(tmp_path, monkeypatch, failing):
    disk, calls = Disk(tmp_path), itertools.count()

    def fsync(_):
        if next(calls) >= failing:
            raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "fsync", fsync)
    with pytest.raises(Unavailable, match="No space left"):
        disk.write("a", 5, FILE.data)
    assert disk.is_full()
    assert not disk.has("a") and not list(tmp_path.iterdir())
    monkeypatch.undo()
    assert not disk.is_full()


def test_the_reserve_is_kept_for_sealing(tmp_path, monkeypatch):
    disk = Disk(tmp_path)
    monkeypatch.setattr(
        os, "statvfs", lambda _: os.statvfs_result((1, 1, 10**6, 10**4, 10**4, 0, 0, 0, 0, 0))
    )
    with pytest.raises(Unavailable, match="full"):
        disk.write("batch", 5, FILE.data, use_reserve=False)
    disk.write("segment", 5, FILE.data)


@pytest.mark.parametrize("again", ["written", "kept"])
def test_a_delayed_delete_misses_a_copy_that_was_ordered_again(tmp_path, again):
    disk = Disk(tmp_path)
    disk.write("a", 5, FILE.data)
    if again == "written":
        disk.write("a", 20, FILE.data)
    else:
        assert disk.keep("a", 20, FILE.digest)
    disk.write("a", 5, FILE.data)  # the first order, arriving twice
    disk = Disk(tmp_path)
    disk.delete(["a"], stamped_before=10)
    assert [path.name for path in tmp_path.iterdir()] == ["a.20"]
    disk.delete(["a"], stamped_before=21)
    assert not list(tmp_path.iterdir())


def test_changes_behind_its_back_are_noticed(tmp_path):
    disk = Disk(tmp_path)
    for name in "abcd":
        disk.write(name, 1, FILE.data)
    (tmp_path / "a.1").unlink()
    (tmp_path / "b.1").write_bytes(b"")
    (tmp_path / "c.1").write_bytes(pack([b"another file"]).data)
    disk.rescan()
    with pytest.raises(Damaged):
        disk.rows("c", FILE.digest)
    assert (list(disk.sizes()), sorted(disk.damaged())) == (["d"], ["b", "c"])
    assert not disk.keep("b", 2, FILE.digest)


def test_a_name_cannot_leave_the_folder(tmp_path):
    with pytest.raises(BadRequest):
        Disk(tmp_path).write("../a", 1, FILE.data)
