import asyncio
import os
import stat
import threading
from types import SimpleNamespace

import fsspec
import pytest
from fsspec.implementations.local import LocalFileSystem
from fsspec.registry import _registry
from fsspec.utils import infer_storage_options

from medoid.coordinator.data.fencing.location import folder_of
from medoid.errors import BadRequest, Unavailable
from medoid.storage import location as module
from medoid.storage.location import Location


class Broken(fsspec.AbstractFileSystem):
    protocol = "broken"
    let_go = threading.Event()

    def cat_file(self, path):
        raise PermissionError("the password p@ss/word was refused")

    def ls(self, path, detail):
        self.let_go.wait()
        return []


class Share(LocalFileSystem):
    protocol = "share"

    @classmethod
    def _strip_protocol(cls, path):
        return path.removeprefix("share://")


class Bucket(Share):
    protocol, async_impl = "vault", True

    @classmethod
    def _strip_protocol(cls, path):
        return path.removeprefix("vault://")

    def pipe_file(self, path, value, mode):
        if mode == "create" and self.exists(path):
            raise OSError(22, "At least one of the pre-conditions you specified did not hold")  # as s3fs says
        self.makedirs(self._parent(path), exist_ok=True)
        super().pipe_file(path, value)


fsspec.register_implementation("vault", Bucket, clobber=True)
fsspec.register_implementation("broken", Broken, clobber=True)
fsspec.register_implementation("share", Share, clobber=True)


@pytest.mark.parametrize("scheme", ["", "file://", "share://", "vault://"])
async def test_files_are_written_listed_and_deleted(tmp_path, scheme):
    location = Location.at(f"{scheme}{tmp_path}/new").under("a")
    assert (await location.read("b/c"), await location.names("b")) == (None, [])
    await location.delete("b/c")
    await location.write("b/c", b"one")
    await location.write("b/c", b"two")
    assert not await location.create("b/c", b"three")
    assert await location.create("b/a", b"four")
    for name in "a", "c":
        (tmp_path / f"new/a/b/.{name}.1-abc.partial").touch()
    assert (await location.read("b/c"), await location.names("b")) == (b"two", ["a", "c"])
    await location.delete("b/c")
    assert (await location.names(), await location.names("b")) == (["b"], ["a"])
    assert [path.name for path in tmp_path.rglob("*.partial")] == [".a.1-abc.partial"]


async def test_one_of_many_creates_wins_and_only_the_owner_can_read_it(tmp_path):
    location = Location.at(str(tmp_path / "new"))
    won = await asyncio.gather(*(location.create("a/b", b"%d" % each) for each in range(100)))
    assert sum(won) == 1 and await location.read("a/b") == b"%d" % won.index(True)
    assert {stat.S_IMODE(path.stat().st_mode) for path in tmp_path.rglob("*")} == {0o700, 0o600}


async def test_a_failure_is_not_taken_for_absence(tmp_path):
    (tmp_path / "file").touch()
    location = Location.at(str(tmp_path / "file"))
    for call in location.read("a"), location.names("a"), location.write("a", b""), location.delete("a"):
        with pytest.raises(Unavailable, match="out of reach"):
            await call


async def test_a_password_is_in_no_message():
    location = Location.at("broken://user:p%40ss%2Fword@host/folder")
    with pytest.raises(Unavailable, match="was refused") as raised:
        await location.read("a")
    assert "word@" not in str(location) and "ss/word" not in str(raised.value)
    assert raised.value.__cause__ is None and raised.value.__context__ is None


async def test_a_location_that_hangs_is_given_up(monkeypatch):
    monkeypatch.setattr(module, "_PATIENCE", 0.01)
    try:
        with pytest.raises(Unavailable, match="no answer"):
            await Location.at("broken://host").names()
    finally:
        Broken.let_go.set()


@pytest.mark.parametrize("url", ["", "memory://a", "https://host/a", "unheard-of://a", "simplecache::s3://a"])
def test_what_cannot_keep_files_is_refused(url):
    with pytest.raises(BadRequest, match="recovery location"):
        Location.at(url)


@pytest.mark.parametrize("name", ["../a", "/a", "a//b", "a/.."])
async def test_no_name_leaves_the_location(tmp_path, name):
    with pytest.raises(BadRequest):
        await Location.at(str(tmp_path)).write(name, b"")


class Sftp(LocalFileSystem):
    """Its `mv` replaces a file, and the protocol's own rename does not."""

    cachable = False
    ftp = SimpleNamespace(rename=lambda old, new: os.link(old, new) or os.unlink(old))

    def __init__(self, username, password, host, path, protocol):
        assert (username, password) == ("a b", "p@ss")
        super().__init__()

    _get_kwargs_from_urls = staticmethod(infer_storage_options)

    @classmethod
    def _strip_protocol(cls, path):
        return infer_storage_options(path)["path"]


@pytest.fixture
def sftp(monkeypatch):
    monkeypatch.setitem(_registry, "sftp", Sftp)
    return "sftp://a%20b:p%40ss@127.0.0.1"


async def test_a_url_is_decoded_once_and_a_path_or_a_key_never(tmp_path, sftp):
    for at, start in enumerate(["file://", "file://localhost", sftp, "", "vault://"]):
        await Location.at(f"{start}{tmp_path}/a%20b%2541").write(str(at), b"")
    found = {folder.name: sorted(os.listdir(folder)) for folder in tmp_path.iterdir()}
    assert found == {"a b%41": ["0", "1", "2"], "a%20b%2541": ["3", "4"]}


async def test_of_two_that_find_a_name_free_over_sftp_the_first_keeps_it(tmp_path, sftp, monkeypatch):
    def write_second(files, path, content):
        (tmp_path / "mark").write_bytes(b"first")
        LocalFileSystem.pipe_file(files, path, content)

    monkeypatch.setattr(Sftp, "pipe_file", write_second)
    assert not await Location.at(f"{sftp}{tmp_path}").create("mark", b"second")
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [b"first"]


@pytest.mark.parametrize("scheme", ["", "share://", "vault://"])
@pytest.mark.parametrize(
    "call",
    [("write", "b/d", b"2"), ("create", "b/c", b"2"), ("read", "b/c"), ("names", "b"), ("delete", "b/c")],
)
async def test_a_share_that_goes_after_its_mark_was_read_is_out_of_reach(tmp_path, scheme, call):
    context = SimpleNamespace(config=SimpleNamespace(recovery=Location.at(f"{scheme}{tmp_path}/mount")))
    for name in "a/mark", "a/b/c":
        await context.config.recovery.write(name, b"1")
    files = (await folder_of(context, "a")).files
    (tmp_path / "mount").rename(tmp_path / "away")
    (tmp_path / "mount").mkdir()
    with pytest.raises(Unavailable, match="no longer mounted"):
        await getattr(files, call[0])(*call[1:])
    assert scheme or not os.listdir(tmp_path / "mount")
