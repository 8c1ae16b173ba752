"""Errors that pass, disks that are nearly full or read-only, and folders that go away."""

import errno
import os
import shutil
from pathlib import Path
from unittest import mock

import pytest

from medoid.errors import Unavailable
from medoid.storage.container import pack
from medoid.storage.disk import Disk

FILE, OTHER = pack([b"x" * 100]), pack([b"y" * 100])


@pytest.fixture
def disk(tmp_path):
    disk = Disk(tmp_path / "node/files")
    for name in "ab":
        disk.write(name, 1, FILE.data)
    return disk


def failing(owner, name, number):
    return mock.patch.object(owner, name, side_effect=OSError(number, os.strerror(number)))


@pytest.mark.parametrize("number", [errno.EMFILE, errno.ENFILE, errno.ENOMEM])
def test_a_shortage_is_no_damage(disk, number):
    with failing(os, "open", number), pytest.raises(Unavailable, match="cannot be read now"):
        disk.read("a", FILE.digest)
    assert disk.has("a")


def test_a_copy_is_sound_again_once_a_read_error_has_passed(disk):
    with failing(os, "preadv", errno.EIO):
        with pytest.raises(Unavailable):
            disk.read("a", FILE.digest)
        disk.recheck("a")
        assert disk.damaged() == ["a"]
    disk.recheck("a")
    assert disk.has("a")


def test_another_sound_file_under_its_name_stays_damaged(disk):
    with pytest.raises(Unavailable):
        disk.read("a", OTHER.digest)
    disk.recheck("a")
    assert disk.damaged() == ["a"]


def test_one_unreadable_inode_hides_no_other(disk, tmp_path):
    (tmp_path / "node/files/c.1").symlink_to("c.1")  # `stat` fails on a loop
    again = Disk(tmp_path / "node/files")
    assert (sorted(again.sizes()), again.damaged()) == (["a", "b"], ["c"])


def with_free(size):
    """The reserve is 1 MiB."""
    usage = shutil.disk_usage("/")._replace(total=20 << 20, free=size)
    return mock.patch.object(shutil, "disk_usage", return_value=usage)


def test_a_file_that_cannot_fit_is_not_begun(disk):
    with with_free(3 << 20):
        with pytest.raises(Unavailable, match="is full"):
            disk.write("large", 1, memoryview(bytes(4 << 20)))
        with pytest.raises(Unavailable, match="is full"):
            disk.draft(4 << 20)
        assert (disk.is_full(), disk.space()[1]) == (False, 2 << 20)


def test_a_draft_that_outgrew_the_disk_does_not_leave_it_full(disk):
    with with_free(3 << 20):
        with disk.draft() as draft, failing(os, "pwritev", errno.ENOSPC), pytest.raises(Unavailable):
            draft.append(bytes(4 << 20))
        assert not disk.is_full()


def test_deletes_may_have_half_of_the_reserve(disk):
    with with_free(600 << 10):
        with pytest.raises(Unavailable, match="is full"):
            disk.write("c-batch-rows", 1, FILE.data, use_reserve=False)
        disk.write("c-batch-deletes", 1, FILE.data, use_reserve=False, only_deletes=True)
    with with_free(512 << 10), pytest.raises(Unavailable, match="is full"):
        disk.write("c-batch-more", 1, FILE.data, use_reserve=False, only_deletes=True)


def test_a_delete_that_is_refused_is_reported(disk):
    with failing(Path, "unlink", errno.EROFS), pytest.raises(Unavailable, match="Read-only"):
        disk.delete(["a", "b"], 2)
    assert sorted(disk.stuck()) == ["a", "b"]
    disk.delete(["a"], 2)
    assert disk.stuck() == ["b"]


@pytest.mark.parametrize("left_by", ["write", "draft", "crash"])
def test_an_unfinished_file_is_reported_until_it_can_be_deleted(disk, tmp_path, left_by):
    folder = tmp_path / "node/files"
    with failing(Path, "unlink", errno.EIO):
        disk.write("sound", 1, FILE.data)
        if left_by == "write":
            with failing(os, "fsync", errno.EIO), pytest.raises(Unavailable):
                disk.write("c", 1, FILE.data)
        elif left_by == "draft":
            with disk.draft() as draft:
                draft.append(FILE.data)
        else:
            (folder / "0a.tmp").write_bytes(FILE.data)
            disk = Disk(folder)
        (left,) = folder.glob("*.tmp")
        assert disk.stuck() == [left.name]
    assert (disk.stuck(), left.exists()) == ([], False)


@pytest.mark.parametrize("replaced", [False, True])
def test_nothing_is_written_where_its_folder_was(disk, tmp_path, replaced):
    (tmp_path / "node").rename(tmp_path / "moved")
    if replaced:  # as under a volume that is unmounted
        (tmp_path / "node").mkdir()
    with pytest.raises(Unavailable, match="moved"):
        disk.write("c", 1, FILE.data)
    assert not (tmp_path / "node/files").exists()


def test_a_disk_on_which_an_open_hangs_lists_nothing(disk, monkeypatch):
    monkeypatch.setattr("medoid.storage.disk._HUNG_AFTER", 0.01)
    with disk._lock, pytest.raises(Unavailable, match="hangs"):
        disk.rescan()
