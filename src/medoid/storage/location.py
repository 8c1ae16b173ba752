"""Small files in a folder, or under any URL that fsspec can write to."""

import asyncio
import concurrent.futures
import contextlib
import math
import os
import posixpath
import re
import secrets
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import unquote

from medoid.errors import HIDDEN, BadRequest, Error, Unavailable, without_credentials
from medoid.storage.conditional import write_conditionally
from medoid.storage.private import sync_folder, write_new

T = TypeVar("T")
_PATIENCE = 20.0  # seconds for a call
_PATIENCE_WITH_CONTENT = 120.0
_THREADS = 32
_LARGEST_TRIAL = 8 << 20
_FILE_URL = re.compile(r"file://(localhost(?=/))?(?P<path>.*)", re.DOTALL)
_SFTP = "sftp://", "ssh://"
_WITH_ESCAPES = *_SFTP, "ftp://", "smb://"  # a bucket's URL spells its keys as they are
_DRAFT = re.compile(r"\.(?P<of>.+)\.(?P<begun>[0-9]+)-[0-9a-f]+\.partial")


class Location:
    """Names are relative, with `/` between their parts. Every failure is `Unavailable`.

    A change that has failed may still take effect later. A URL may hold a password, so show only `str()`.
    """

    def __init__(self, store: "_Store", prefix: str = "", mark: str = "") -> None:
        self._store = store
        self._prefix = prefix
        self._mark = mark

    @staticmethod
    def at(url: str) -> "Location":
        """It is not touched yet."""
        if not url:  # as an unset variable gives
            raise BadRequest("the recovery location is empty: give a folder or a URL")
        if local := _FILE_URL.fullmatch(url):
            return Location(_Folder(unquote(local["path"])))
        return Location(_Remote(url) if "://" in url else _Folder(url))

    def __str__(self) -> str:
        return self._store.shown

    def under(self, folder: str) -> "Location":
        return Location(self._store, self._path(folder), self._mark)

    def marked_by(self, name: str) -> "Location":
        """The same, but out of reach whenever that file is not there. A share can go at any time."""
        return Location(self._store, self._prefix, self._path(name))

    async def _require_mark(self) -> None:
        """After a call that a bare mount point would have answered in the same way."""
        if self._mark and await self._store.call(_PATIENCE, self._store.read, self._mark) is None:
            raise Unavailable(f"the recovery location {self} is out of reach (it is no longer mounted)")

    async def read(self, name: str) -> bytes | None:
        """None if there is no such file."""
        content = await self._store.call(_PATIENCE_WITH_CONTENT, self._store.read, self._path(name))
        if content is None:
            await self._require_mark()
        return content

    async def write(self, name: str, content: bytes) -> None:
        """Durably. A reader finds the old content or the new, whole."""
        await self._write(name, content, exclusive=False)

    async def create(self, name: str, content: bytes) -> bool:
        """Like `write`, unless the name is taken. Returns whether the file now holds this content."""
        await self._write(name, content, exclusive=True)
        return await self.read(name) == content  # a client that retries takes its own file for another's

    async def _write(self, name: str, content: bytes, exclusive: bool) -> None:
        store, within = self._store, posixpath.dirname(self._mark)
        try:
            await store.call(
                _PATIENCE_WITH_CONTENT, store.write, self._path(name), content, exclusive, within
            )
        except Unavailable:
            store.refused = min(max(store.refused, len(content), 1), _LARGEST_TRIAL)
            raise
        await self._require_mark()

    @property
    def has_refused(self) -> bool:
        """Whether a write has failed, and `require_writable` has not passed since."""
        return bool(self._store.refused)

    async def require_writable(self, name: str) -> None:
        """After a write has failed, try one of its size under this name. A full disk still reads well."""
        if size := self._store.refused:
            await self.write(name, os.urandom(size))
            await self._store.call(_PATIENCE, self._store.delete, self._path(name))
            self._store.refused = 0

    async def names(self, folder: str = "") -> list[str]:
        """Of what lies directly in the folder, sorted. There are none if there is no such folder."""
        found = await self._store.call(_PATIENCE, self._store.names, self._path(folder))
        if not found:
            await self._require_mark()
        return sorted(name for name in found if not name.startswith("."))

    async def delete(self, name: str) -> None:
        """A file, if there is one, and what is left of any write of it that was cut short."""
        await self._store.call(_PATIENCE, self._store.delete, self._path(name))
        await self.delete_drafts(posixpath.dirname(name), of=posixpath.basename(name))
        await self._require_mark()

    async def delete_drafts(self, folder: str, before: float = math.inf, of: str = "") -> None:
        """What writes that began before this Unix time left behind, when they were cut short."""
        path = self._path(folder)
        for name in await self._store.call(_PATIENCE, self._store.names, path):
            if (draft := _DRAFT.fullmatch(name)) and int(draft["begun"]) < before and of in ("", draft["of"]):
                await self._store.call(_PATIENCE, self._store.delete, posixpath.join(path, name))

    def _path(self, name: str) -> str:
        parts = name.split("/") if name else []
        if not all(part and not part.startswith(".") for part in parts):  # some come from a user's backup
            raise BadRequest(f"{name!r} is no name of a file in the recovery location")
        return "/".join(filter(None, [self._prefix, *parts]))


class _Store:
    def __init__(self, url: str) -> None:
        self.shown = without_credentials(url)
        password = url.partition("://")[2].rpartition("@")[0].partition(":")[2]
        self._secrets = {password, unquote(password), url.partition("?")[2]} - {""}
        self._threads = threading.Semaphore(_THREADS)
        self.refused = 0
        """The bytes of a write that has failed."""

    async def call(self, patience: float, work: Callable[..., T], *arguments: object) -> T:
        """In a thread that nothing waits for: a dead mount must not take the shared pool, or delay exit."""
        outcome = concurrent.futures.Future[T]()

        def run() -> None:
            try:
                if outcome.set_running_or_notify_cancel():
                    outcome.set_result(work(*arguments))
            except Exception as error:  # each library has errors of its own
                kind = "" if isinstance(error, Error) else f"{type(error).__name__}: "
                outcome.set_exception(self._failure(f"{kind}{error}"))
            finally:
                self._threads.release()

        try:
            async with asyncio.timeout(patience):
                while not self._threads.acquire(blocking=False):
                    await asyncio.sleep(0.01)
                threading.Thread(target=run, daemon=True).start()
                return await asyncio.wrap_future(outcome)
        except TimeoutError:
            raise self._failure(f"no answer in {patience:g} s") from None

    def _failure(self, cause: str) -> Unavailable:
        for secret in self._secrets:
            cause = cause.replace(secret, HIDDEN)
        return Unavailable(f"the recovery location {self.shown} is out of reach ({cause})")

    def read(self, name: str) -> bytes | None:
        raise NotImplementedError

    def write(self, name: str, content: bytes, exclusive: bool, within: str) -> None:
        """It makes the folders that it needs, but on a mount never the folder `within`."""
        raise NotImplementedError

    def names(self, folder: str) -> list[str]:
        raise NotImplementedError

    def delete(self, name: str) -> None:
        raise NotImplementedError


class _Folder(_Store):
    """fsspec's own does not sync, has no atomic create, and would let anyone read the files."""

    def __init__(self, path: str) -> None:
        self._root = Path(path).expanduser().absolute()
        super().__init__(str(self._root))

    def read(self, name: str) -> bytes | None:
        with contextlib.suppress(FileNotFoundError):
            return (self._root / name).read_bytes()
        return None

    def write(self, name: str, content: bytes, exclusive: bool, within: str) -> None:
        path = self._root / name
        missing = [each for each in path.parents if not each.exists()]
        if within and self._root / within in missing:
            raise FileNotFoundError(f"{within} is no longer mounted")
        for folder in reversed(missing):
            folder.mkdir(mode=0o700, exist_ok=True)
            sync_folder(folder.parent)
        draft = path.with_name(_draft_of(name))
        try:
            write_new(draft, content)
            with contextlib.suppress(FileExistsError):
                (os.link if exclusive else os.replace)(draft, path)
        finally:
            draft.unlink(missing_ok=True)
        sync_folder(path.parent)

    def names(self, folder: str) -> list[str]:
        with contextlib.suppress(FileNotFoundError):
            return os.listdir(self._root / folder)
        return []

    def delete(self, name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            (path := self._root / name).unlink()
            sync_folder(path.parent)


class _Remote(_Store):
    def __init__(self, url: str) -> None:
        from fsspec import get_filesystem_class  # slow to import, and a folder does not need it

        super().__init__(url)
        self._url = url
        protocol = url.partition("://")[0]
        if protocol in ("memory", "http", "https") or "::" in protocol:
            raise BadRequest(f"{url} cannot be a recovery location: give a folder, or a URL such as s3://...")
        try:
            get_filesystem_class(protocol)
        except (ImportError, ValueError) as error:
            raise BadRequest(f"{url} cannot be a recovery location: {error}") from None

    def _open(self, name: str) -> tuple[Any, str]:
        from fsspec import get_filesystem_class, url_to_fs

        if self._url.startswith(_WITH_ESCAPES):  # fsspec decodes none
            kind = get_filesystem_class(self._url.partition("://")[0])
            options = kind._get_kwargs_from_urls(self._url)
            options |= {name: unquote(options[name]) for name in ("username", "password") if name in options}
            if not self._url.startswith(_SFTP):  # which has no such cache, and refuses the option
                options["use_listings_cache"] = False
            filesystem, root = kind(**options), unquote(kind._strip_protocol(self._url))
        else:
            filesystem, root = url_to_fs(self._url, use_listings_cache=False)
        return filesystem, posixpath.join(root, name).rstrip("/")

    def read(self, name: str) -> bytes | None:
        filesystem, path = self._open(name)
        with contextlib.suppress(FileNotFoundError):
            return filesystem.cat_file(path)
        return None

    def write(self, name: str, content: bytes, exclusive: bool, within: str) -> None:
        filesystem, path = self._open(name)
        if filesystem.async_impl and not exclusive:  # an object store shows an object only once it is whole
            filesystem.pipe_file(path, content, mode="overwrite")
        elif filesystem.async_impl:
            try:
                write_conditionally(lambda: filesystem.pipe_file(path, content, mode="create"))
            except OSError:  # s3fs does not always say that the name is taken with FileExistsError
                if not filesystem.exists(path):
                    raise
        elif not (exclusive and filesystem.exists(path)):
            filesystem.makedirs(folder := posixpath.dirname(path), exist_ok=True)
            filesystem.pipe_file(draft := posixpath.join(folder, _draft_of(name)), content)
            if not (exclusive and self._url.startswith(_SFTP)):
                filesystem.mv(draft, path)
                return
            try:
                filesystem.ftp.rename(draft, path)  # unlike `mv`, it never replaces a file
            except OSError:
                filesystem.rm_file(draft)
                if not filesystem.exists(path):
                    raise

    def names(self, folder: str) -> list[str]:
        filesystem, path = self._open(folder)
        with contextlib.suppress(FileNotFoundError):
            found = (each.rstrip("/") for each in filesystem.ls(path, detail=False))
            return [posixpath.basename(each) for each in found if each != path]
        return []

    def delete(self, name: str) -> None:
        filesystem, path = self._open(name)
        with contextlib.suppress(FileNotFoundError):
            filesystem.rm_file(path)


def _draft_of(name: str) -> str:
    return f".{posixpath.basename(name)}.{int(time.time())}-{secrets.token_hex(8)}.partial"
