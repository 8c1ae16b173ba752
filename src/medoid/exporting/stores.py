"""Writing files under a URL, and saying why that failed."""

import contextlib
import errno
import os
import posixpath
import re
import secrets
from collections.abc import Container, Iterator
from functools import partial
from typing import Any

from medoid.api.locations import decoded
from medoid.errors import BadRequest, Error, Unavailable
from medoid.readers.files import PathLike, cause_of, shown
from medoid.readers.listing import tidied
from medoid.readers.outages import may_pass
from medoid.storage.conditional import write_conditionally

OF_ONE_MACHINE = errno.EIO, errno.ESTALE, errno.ENOTCONN, errno.ETIMEDOUT, errno.EMFILE, errno.ENOMEM
UPLOAD_MEMORY = 128 << 20
_S3_UPLOAD = {"max_concurrency": 2}  # of parts of 50 MiB


def is_remote(path: PathLike) -> bool:
    """Every path that is to be written is asked this first."""
    if "\0" in decoded(text := os.fspath(path)):
        raise BadRequest(f"cannot write {shown(path)!r}: a path cannot hold a NUL")
    return "://" in text and not text.startswith("file://")


def store_at(url: PathLike) -> tuple[Any, str]:
    """Its filesystem, and its path there."""
    from fsspec import url_to_fs  # slow to import

    refuse_unwritable(url)
    with store_errors(url):
        store, path = url_to_fs(os.fspath(url))
    return store, tidied(path)


def refuse_unwritable(url: PathLike) -> None:
    if re.match(r"(?i)(https?|memory)://|[^?]*::\w+://", os.fspath(url)):
        raise BadRequest(
            f"cannot write {shown(url)}: give a path on this machine, or a URL such as s3://bucket/name"
        )


def upload(store: Any, file: str, key: str, exclusive: bool = False) -> None:
    """It appears whole or not at all."""
    if store.async_impl:  # an object store, which sees to that itself
        put = partial(store.put_file, file, key, **(_S3_UPLOAD if "s3" in store.protocol else {}))
        if exclusive:
            write_conditionally(partial(put, mode="create"))
        else:
            put()
    else:
        store.put_file(file, draft := posixpath.join(posixpath.dirname(key), draft_name()))
        if exclusive and store.exists(key):
            store.rm_file(draft)
            raise FileExistsError(key)
        store.mv(draft, key)


def draft_name() -> str:
    return f".medoid-{secrets.token_hex(8)}.part"


@contextlib.contextmanager
def store_errors(url: PathLike) -> Iterator[None]:
    try:
        yield
    except Error:
        raise
    except Exception as error:  # each protocol has errors of its own
        kind = Unavailable if may_pass(error) else BadRequest
        raise kind(f"cannot write {shown(url)}: {cause_of(error, shown(url))}") from None


@contextlib.contextmanager
def plain_errors(path: PathLike, passing: Container[int | None] = ()) -> Iterator[None]:
    """After an error with one of the `passing` numbers, another node may do better."""
    try:
        yield
    except OSError as error:
        kind = Unavailable if error.errno in passing else BadRequest
        raise kind(f"cannot write {path}: {error.strerror or error}") from None
