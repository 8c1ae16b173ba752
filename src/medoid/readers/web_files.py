"""Files on a web server. fsspec's own client retries nothing, and takes almost any reply for a part."""

import gzip
import os
import re
import shutil
import tempfile
import threading
import weakref
from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from functools import cache, partial
from typing import Any, TypeVar
from urllib.parse import unquote

import fsspec
import urllib3
from urllib3 import BaseHTTPResponse as Reply
from urllib3.exceptions import InvalidHeader, ProtocolError, SSLError, TimeoutError
from xxhash import xxh3_64_digest as digest

from medoid.errors import BadRequest, Unavailable
from medoid.readers import web_pages
from medoid.readers.outages import PASSING_STATUSES

T = TypeVar("T")

RETRY = urllib3.Retry(total=5, backoff_factor=0.5, retry_after_max=15)
_VERSION = {"ETag", "Last-Modified"}
_SMALL = 1 << 22  # bytes that may be fetched again and again from a server without ranges
_COMPRESSED = re.compile(r"(?i)[^?]*\.(t?gz|bz2|zstd?|lz4)($|\?)")


Check = Callable[[str], None]
"""Refuses a URL that must not be asked for."""


class _Connections(urllib3.PoolManager):
    check = ContextVar[Check | None]("check", default=None)

    def urlopen(self, method: str, url: str, redirect: bool = True, **named: Any) -> Reply:  # type: ignore[override]
        """It is called again for each redirect."""
        if check := self.check.get():
            check(url)
        return super().urlopen(method, url, redirect, **named)


@cache
def _connections(process: int) -> urllib3.PoolManager:
    """They only follow redirects. They would not retry a body that is cut, and would log a URL's query."""
    once = urllib3.Retry(
        None, connect=False, read=False, other=0, redirect=10, respect_retry_after_header=False
    )
    return _Connections(maxsize=16, retries=once, timeout=60)


def fetch(
    url: str, take: Callable[[Reply], T], method: str = "GET", check: Check | None = None, **headers: str
) -> T:
    """What `take` makes of a good reply. A failure that may pass is retried, also one within the body."""
    _Connections.check.set(check)
    headers |= fsspec.config.conf.get("http", {}).get("headers", {})  # such as a token, from FSSPEC_HTTP
    if user := urllib3.util.parse_url(url).auth:
        headers |= urllib3.make_headers(basic_auth=unquote(user if ":" in user else f"{user}:"))
    headers["Accept-Encoding"] = "identity"  # a range would count the compressed bytes
    send = partial(_connections(os.getpid()).request, headers=headers, preload_content=False)
    retry = RETRY if method == "GET" else RETRY.new(total=0)
    while True:
        try:
            with send(method, url, decode_content=False) as reply:
                if reply.status < 300 or reply.status == 416:
                    return take(reply)
            cause, busy = f"the server answered {reply.status}", reply
            if reply.status not in PASSING_STATUSES:
                raise (FileNotFoundError if reply.status in (404, 410) else PermissionError)(cause)
        except (ProtocolError, SSLError, TimeoutError) as error:
            cause, busy = str(error), None
        if not retry.total:
            raise Unavailable(cause)
        retry = retry.increment()
        try:
            retry.sleep(busy)
        except InvalidHeader:  # a Retry-After that is no time
            retry.sleep()


def _shows_cuts(reply: Reply) -> bool:
    return "Content-Length" in reply.headers or bool(reply.chunked)


def _whole_page(reply: Reply) -> web_pages.Page:
    if (page := web_pages.Page(reply)).may_go_on and not _shows_cuts(reply):
        raise ProtocolError(
            "its page has neither a length nor a closing tag, so it may be cut; name each URL"
        )
    return page


class _Remote:
    """One version of a file. It is read in parts, until a reply may not be a part of that version.

    Then it is downloaded whole. Mirrors differ in their ETags and times, so only the bytes show a change.
    """

    def __init__(self, url: str, check: Check | None) -> None:
        self._url, self._lock = url, threading.Lock()
        self._fetch: Callable[..., Any] = partial(fetch, url, check=check)
        self._copy = 0  # the descriptor of a file that has no name, so that it ends with the process
        self._digests: dict[tuple[int, int], bytes] = {}  # of the parts that have been read
        self.info = self._ask()

    def check(self) -> None:
        """With neither a tag nor a time, only the whole file shows that its parts belong together."""
        is_unproven = len(self._digests) > 1 and _VERSION.isdisjoint(self.info)
        if not self._copy and (is_unproven or self._ask() != self.info):
            self.download()

    def edition(self) -> str:
        return "" if self._copy else "".join(self.info.get(key, "") for key in sorted(_VERSION))

    def read(self, start: int, end: int) -> bytes:
        take, wanted = partial(self._part, start, end), f"bytes={start}-{end - 1}"
        data = None if self._copy else self._fetch(take, Range=wanted)
        if data and len(data) == end - start:
            with self._lock:
                if not self._copy and self._digests.setdefault((start, end), digest(data)) == digest(data):
                    return data
        self.download()
        return os.pread(self._copy, end - start, start)

    def download(self) -> int:
        """Its size."""
        with self._lock:
            self._copy = self._copy or self._fetch(self._save)
        return os.fstat(self._copy).st_size

    def _ask(self) -> dict[str, Any]:
        with suppress(OSError, Unavailable):  # a signed URL is good for GET alone
            if (info := self._fetch(self._described, "HEAD"))["size"]:
                return info
        return self._fetch(self._described)

    def _described(self, reply: Reply) -> dict[str, Any]:
        size = 0 if self._is_encoded(reply) else int(reply.headers.get("Content-Length", 0))
        versions = {key: reply.headers[key] for key in _VERSION if key in reply.headers}
        is_page = reply.headers.get("Content-Type", "").startswith("text/html")
        return {"name": self._url, "type": "file", "size": size, "is_page": is_page, **versions}

    def _is_encoded(self, reply: Reply) -> bool:
        """Servers also say so of a file such as `a.csv.gz`, whose bytes are meant as they come."""
        return "gzip" in reply.headers.get("Content-Encoding", "").lower() and not _COMPRESSED.match(
            self._url
        )

    def _part(self, start: int, end: int, reply: Reply) -> bytes | None:
        now, sent = self._described(reply), reply.headers.get("Content-Range")
        if self._is_encoded(reply) or any(now[key] != self.info.get(key) for key in now.keys() & _VERSION):
            return None
        if sent == f"bytes {start}-{end - 1}/{self.info['size']}" or (reply.status, sent) == (206, None):
            return reply.read()
        is_whole = reply.status == 200 and now["size"] == self.info["size"]
        return reply.read(end)[start:] if is_whole and start < _SMALL else None

    def _save(self, reply: Reply) -> int:
        if not _shows_cuts(reply):
            raise BadRequest("its server sends no length, so a cut would not show; download the file first")
        with tempfile.TemporaryFile() as copy:
            # urllib3's own decoding would not notice that a stream is cut short.
            shutil.copyfileobj(gzip.GzipFile(fileobj=reply) if self._is_encoded(reply) else reply, copy)
            copy.flush()
            parts = {(a, b): digest(os.pread(copy.fileno(), b - a, a)) for a, b in self._digests}
            if parts != self._digests or self.info["size"] not in (0, copy.tell()):
                raise BadRequest("it has changed while it was read")
            weakref.finalize(self, os.close, kept := os.dup(copy.fileno()))
        return kept


class WebFileSystem(fsspec.AbstractFileSystem):  # type: ignore[misc]
    """Registered as `web+http`, so that a program's own use of fsspec stays as it is."""

    protocol = ("http", "https")
    cachable = False  # it knows each file as it first found it

    def __init__(self, check: Check | None = None, **options: Any) -> None:
        super().__init__(**options)
        self.check = check
        self._remote = cache(partial(_Remote, check=check))

    @classmethod
    def _strip_protocol(cls, path: str) -> str:
        return path.removeprefix("web+")

    def info(self, path: str, **_: Any) -> dict[str, Any]:
        return self._remote(path).info

    def edition(self, path: str) -> str:
        return self._remote(path).edition()

    def invalidate_cache(self, path: str | None = None) -> None:
        if path:
            self._remote(path).check()

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[dict[str, Any]]:
        return web_pages.entries_at(path, partial(fetch, take=_whole_page, check=self.check))

    def cat_file(self, path: str, start: int, end: int, **_: Any) -> bytes:
        return self._remote(path).read(start, min(end, self.size(path) or end))

    def _open(self, path: str, **_: Any) -> Any:
        return super()._open(path, size=self.size(path) or self._remote(path).download())


def url_to_fs(url: str) -> tuple[Any, str]:
    """As fsspec's. A web server may also stand behind a cache, or hold an archive."""
    for scheme in WebFileSystem.protocol:
        fsspec.register_implementation(f"web+{scheme}", WebFileSystem)
    own = re.sub(r"(^|::)(?=https?://)", r"\1web+", url)
    return fsspec.url_to_fs(own, **({} if own == url else {"skip_instance_cache": True}))
