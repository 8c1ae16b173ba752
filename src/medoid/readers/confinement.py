"""Filesystems that reach only a team's locations. Every path is checked as it is used, whoever made it up."""

import io
import os
import stat
import threading
from collections.abc import Callable, Iterable
from functools import cache, lru_cache, partial
from pathlib import Path
from typing import Any

import fsspec
from fsspec.implementations.local import LocalFileSystem

from medoid.api.locations import LOCAL, is_inside, not_allowed, origin_of, plain_url
from medoid.errors import Forbidden, Unavailable
from medoid.protocol.transfers import Reach
from medoid.readers.outages import in_time
from medoid.readers.web_files import WebFileSystem

# What tells the folder of a node, a box, an etcd member, a machine's credentials and a local cluster.
_SIGNS = (
    ["disk-id", "files"],
    ["board-2"],
    ["member/wal"],
    ["secret", "ca.pem"],
    ["cluster.json", "credentials"],
)
_SYSTEM = {Path("/proc"), Path("/sys")}


class Confinement:
    """It takes the place of `url_to_fs`. It knows each web file as it first found it."""

    def __init__(self, reach: Reach, most_read: int) -> None:
        """No single read may be of more than `most_read` bytes."""
        self._reach, self._most_read = reach, most_read
        self._filesystems: dict[str, Any] = {}
        self._lock = threading.Lock()

    def __call__(self, path: str) -> tuple[Any, str]:
        if (url := plain_url(path)) is None:
            raise not_allowed(path)
        filesystem = self.at(origin_of(url))
        filesystem.check(root := filesystem._strip_protocol(path))
        return filesystem, root

    def at(self, origin: str) -> Any:
        with self._lock:
            if origin not in self._filesystems:
                allowed, barred = (_at(origin, urls) for urls in (self._reach.allowed, self._reach.barred))
                if not allowed:
                    raise not_allowed(origin)
                filesystem = _confined(origin, allowed, barred, self._reach.folders)
                self._filesystems[origin] = filesystem
                filesystem.origin, filesystem.most_read = origin, self._most_read
                filesystem.above = partial(_above, filesystem)
            return self._filesystems[origin]


def _at(origin: str, urls: Iterable[str]) -> frozenset[str]:
    return frozenset(url for url in urls if url.startswith(origin + "/"))


def real_paths(urls: Iterable[str]) -> list[str]:
    return [os.path.realpath(url.removeprefix(LOCAL)) for url in urls]


def _confined(origin: str, allowed: frozenset[str], barred: frozenset[str], folders: list[str] | None) -> Any:
    if origin == LOCAL:
        # Not resolved again, since the team may have put a link in a folder's place.
        as_granted = [url.removeprefix(LOCAL) for url in allowed]
        folders = in_time(real_paths, allowed) if folders is None else folders
        return _Folders(as_granted + folders, in_time(real_paths, barred))
    if origin.startswith(WebFileSystem.protocol):
        return WebFileSystem(check=partial(_check, allowed, barred))
    return _store(origin.partition("://")[0], allowed, barred)


def _above(confined: Any) -> Any:
    """Only to ask whether a table's log lies above a file that may be read. It is given no user's path."""
    if (origin := confined.origin) == LOCAL:
        return _FoldersAbove(confined._allowed, [])
    if origin.startswith(WebFileSystem.protocol):
        return WebFileSystem(check=partial(_check, frozenset([origin + "/"]), frozenset()))
    return fsspec.filesystem(origin.partition("://")[0], use_listings_cache=False)


def _check(allowed: frozenset[str], barred: frozenset[str], url: str) -> None:
    if not is_inside(url, allowed) or is_inside(url, barred):
        raise not_allowed(url)


@lru_cache(16)  # a store's client takes long to make
def _store(scheme: str, allowed: frozenset[str], barred: frozenset[str]) -> Any:
    try:
        filesystem = fsspec.filesystem(scheme, skip_instance_cache=True, use_listings_cache=False)
    except ImportError as error:
        raise Forbidden(f"the nodes cannot open {scheme}:// ({error})") from None

    def check(path: str) -> None:
        if "//" in (path := filesystem._strip_protocol(path)) or "/./" in path:  # some stores tidy these away
            raise not_allowed(f"{scheme}://{path}")
        _check(allowed, barred, f"{scheme}://{path}")

    def checked(method: Callable[..., Any], path: str, *arguments: Any, **named: Any) -> Any:
        check(path)
        result = in_time(method, path, *arguments, **named)
        if blocks := getattr(result, "cache", None):  # an open file fetches all its bytes through this
            blocks.fetcher = partial(in_time, blocks.fetcher)
        return result

    for name in "info", "ls", "find", "open":
        setattr(filesystem, name, partial(checked, getattr(filesystem, name)))
    filesystem.check = check
    return filesystem


class _Folders(LocalFileSystem):  # type: ignore[misc]
    cachable = False

    def __init__(self, allowed: list[str], barred: list[str]) -> None:
        super().__init__()
        self._allowed, self._barred = set(map(Path, allowed)), set(map(Path, barred))
        self._is_private = cache(self._is_the_clusters)
        for name in "check", "info", "ls", "open":  # a mount may hang without an error
            setattr(self, name, partial(in_time, getattr(self, name)))

    def check(self, path: str, leads_to: str | None = None) -> None:
        real = Path(os.path.realpath(leads_to or path))
        if self._allowed.isdisjoint(chain := [real, *real.parents]):
            raise Forbidden(f"{path} leads out of the locations that the nodes may use for this team")
        if any(map(self._is_private, chain if os.path.isdir(real) else chain[1:])):
            raise Forbidden(f"{path} is in a folder of the cluster's own")

    def _is_the_clusters(self, folder: Path) -> bool:
        is_known = folder in self._barred or folder in _SYSTEM
        return is_known or any(all(os.path.exists(folder / name) for name in names) for names in _SIGNS)

    def descriptor(self, path: str) -> int:
        """To read a file or a folder. A link may have been put in its way since it was checked."""
        self.check(path)
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        try:
            if os.path.lexists(opened := f"/proc/self/fd/{descriptor}"):
                self.check(path, opened)
            if stat.S_IFMT(os.fstat(descriptor).st_mode) not in (stat.S_IFREG, stat.S_IFDIR):
                raise Forbidden(f"{path} is no regular file")
        except BaseException:
            os.close(descriptor)
            raise
        return descriptor

    def info(self, path: str | os.DirEntry, **named: Any) -> Any:
        if isinstance(path, str):  # `ls` describes every entry, also those that nobody will read
            self.check(path)
        return super().info(path, **named)

    def ls(self, path: str, detail: bool = False, **named: Any) -> Any:
        self.check(path)
        return super().ls(path, detail, **named)

    def open(self, path: str, mode: str, **_: Any) -> io.BufferedReader:
        return _TimedFile(io.FileIO(path, opener=lambda path, _: self.descriptor(path)))


class _TimedFile(io.BufferedReader):
    def read(self, size: int | None = -1) -> bytes:
        try:
            return in_time(super().read, size)
        except Unavailable:
            self.close()  # or any other call would wait for the lock that the late one holds
            raise

    def close(self) -> None:
        self.raw.close()


class _FoldersAbove(_Folders):
    """It leaves the locations, but not by a link that a team may have put into one."""

    def check(self, path: str, leads_to: str | None = None) -> None:
        are_inside = [
            not self._allowed.isdisjoint([real, *real.parents])
            for real in (Path(os.path.realpath(each)) for each in [Path(path), *Path(path).parents])
        ]
        if any(are_inside) and not are_inside[0]:
            raise not_allowed(path)
