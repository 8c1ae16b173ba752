"""A node's memos are bounded, outlast the process, and go with a purge or with the collection's files."""

import os
import time
from types import SimpleNamespace

import pytest

from medoid.errors import BadRequest, Unavailable
from medoid.jobs.memos import Memo
from medoid.node import memo_folder
from medoid.node.memo_folder import MemoFolder, sections_of
from medoid.protocol.memos import Keep
from medoid.storage.container import pack

UID, OTHER, ALL, DAY = "a" * 16, "b" * 16, (0, 1 << 32), 86_400
FILE = pack([bytes(range(250)) * 40]).data


@pytest.fixture
def segments(monkeypatch):
    """They leave room for three memos of each collection."""
    monkeypatch.setattr(memo_folder, "_LEAST_ROOM", 1)
    return {f"cat-segment-{uid[:8]}-0123": 14 * len(FILE) for uid in (UID, OTHER)}


@pytest.fixture
def reopen(tmp_path, segments):
    return lambda: MemoFolder(tmp_path, SimpleNamespace(sizes=lambda: segments))


def keep(folder, label, uid=UID, epoch=5, is_wanted=False):
    return folder.keep(Keep(uid, epoch, Memo((10, 20), label), is_wanted), FILE)


def labels(folder, uid=UID):
    return {memo.label for memo in folder.find(uid, ALL)}


def age(tmp_path, label, days):
    (path,) = tmp_path.glob(f"memos/*/*.{label}.*")
    os.utime(path, (time.time() - days * DAY,) * 2)


def test_a_memo_outlasts_the_process_but_no_damage(reopen, tmp_path):
    assert keep(reopen(), "one")
    assert not reopen().find(UID, (20, 30)) and not labels(reopen(), OTHER)
    (memo,) = reopen().find(UID, (19, 30))
    assert sections_of(reopen().read(UID, memo)) == sections_of(FILE)
    (path,) = tmp_path.glob("memos/*/*")
    flipped = [bytes(FILE[:at]) + bytes([FILE[at] ^ 1]) + FILE[at + 1 :] for at in (0, 6, 15, 20, 5000)]
    for damaged in (b"", FILE[:-64], *flipped):
        path.write_bytes(damaged)
        assert not reopen().read(UID, memo) and not path.exists()


def test_spare_memos_make_way_first_and_then_old_ones(reopen, tmp_path):
    folder = reopen()
    for label, days, is_wanted in ("weekly", 7, True), ("forsaken", 20, True), ("spare", 1, False):
        keep(folder, label, is_wanted=is_wanted)
        age(tmp_path, label, days)
    keep(folder, "elsewhere", OTHER)
    assert keep(folder, "second") and labels(folder) == {"weekly", "spare", "second"}
    assert keep(folder, "second", is_wanted=True) and labels(folder) == {"weekly", "spare", "second"}
    assert keep(folder, "third", is_wanted=True) and not keep(folder, "fourth")
    assert labels(folder) == {"weekly", "second", "third"}
    assert folder.size == sum(path.stat().st_size for path in tmp_path.glob("memos/*/*")) == 4 * len(FILE)
    age(tmp_path, "weekly", 41)
    folder.tidy()
    assert labels(folder) == {"second", "third"}


def test_they_go_with_the_segments_and_when_the_disk_fills(reopen, segments, tmp_path, monkeypatch):
    folder = reopen()
    assert keep(folder, "one") and keep(folder, "one", OTHER)
    segments.popitem()
    (folder := reopen()).tidy()
    assert [path.name for path in (tmp_path / "memos").iterdir()] == [UID] and folder.size == len(FILE)
    assert not keep(folder, "two", OTHER)
    monkeypatch.setattr(memo_folder, "spare_room", lambda _: 0)
    folder.tidy()
    assert not labels(folder) and not keep(folder, "two") and not folder.size


def test_after_a_purge_no_late_task_can_leave_one(reopen, tmp_path, monkeypatch):
    folder = reopen()
    assert keep(folder, "one") and keep(folder, "one", OTHER)
    (tmp_path / "memos" / UID / "unfinished").write_bytes(FILE)
    with monkeypatch.context() as patch, pytest.raises(Unavailable, match="refused to delete"):
        patch.setattr(os, "unlink", lambda *_, **__: os.mkdir(tmp_path))
        folder.forget({UID: 5})
    folder.forget({UID: 5})
    folder.forget({UID: 3})  # a late call
    assert not (tmp_path / "memos" / UID).exists() and labels(folder, OTHER)
    assert not keep(reopen(), "late") and keep(reopen(), "new", epoch=6)


def test_no_name_leaves_the_folder(reopen):
    for uid, label in ("..", "one"), (UID, "../one"), (UID, "a" * 201):
        with pytest.raises(BadRequest):
            keep(reopen(), label, uid)
