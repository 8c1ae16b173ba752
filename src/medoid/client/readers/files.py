"""Files, on this machine or wherever fsspec reaches."""

import csv
import glob
import io
import os
import posixpath
import re
import stat
import zipfile
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import pyarrow as pa

from medoid.errors import BadRequest, NotFound

PathLike = str | os.PathLike[str]

_COMPRESSIONS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd"}
_TIME_KEYS = ("mtime", "LastModified", "last_modified", "updated", "ETag", "etag", "sha")
# What the libraries raise on a file that is damaged or is not what its name says.
_READ_ERRORS = (
    pa.ArrowException,
    OSError,
    EOFError,
    ValueError,
    NotImplementedError,
    csv.Error,
    zipfile.BadZipFile,
    zlib.error,
)


@dataclass(frozen=True)
class File:
    filesystem: Any
    path: str
    name: str  # as the user would write it
    size: int
    changed: str  # differs once the file is rewritten

    @property
    def compression(self) -> str | None:
        return _COMPRESSIONS.get(posixpath.splitext(self.path)[1].lower())

    @property
    def stem(self) -> str:
        return self._split_name()[0]

    @property
    def suffix(self) -> str:
        return self._split_name()[1].lower()

    @property
    def folder(self) -> str:
        return posixpath.dirname(self.path)

    def open(self) -> Any:
        """The bytes as stored, seekable. Arrow reads a local file without the GIL."""
        if "local" in self.filesystem.protocol:
            return pa.OSFile(self.path)
        return pa.PythonFile(self.filesystem.open(self.path, "rb"), "r")

    def stream(self) -> Any:
        """The bytes after decompression."""
        return pa.input_stream(self.open(), compression=self.compression)

    def text(self) -> io.TextIOWrapper:
        return io.TextIOWrapper(self.stream(), encoding="utf-8-sig", newline="")

    def _split_name(self) -> tuple[str, str]:
        name = posixpath.basename(self.path)
        return posixpath.splitext(posixpath.splitext(name)[0] if self.compression else name)


@contextmanager
def reading(name: str) -> Iterator[None]:
    """Whatever goes wrong inside is reported as bad input in the named file."""
    try:
        yield
    except BadRequest as error:
        raise type(error)(f"{name}: {error}") from None
    except UnicodeError:
        raise BadRequest(f"{name}: it holds text that is not UTF-8; save it as UTF-8") from None
    except _READ_ERRORS as error:
        raise BadRequest(f"{name} cannot be read: {str(error)[:300]}") from None


def is_pipe(path: PathLike) -> bool:
    try:
        return stat.S_ISFIFO(os.stat(path).st_mode)
    except (OSError, ValueError):
        return False


def find_files(path: PathLike) -> tuple[list[File], bool]:
    """The files that a path, folder or pattern stands for, in natural order, and whether it is a folder."""
    from fsspec.core import url_to_fs  # slow to import, and most commands read no file

    given = os.fspath(path)
    if is_pipe(given):
        raise BadRequest(f"{given} is a pipe, and rows are read more than once; save them in a file first")
    try:
        with reading(given):
            filesystem, root = url_to_fs(given)
            if filesystem.isfile(root):
                return [_file(filesystem, root, given)], False
            is_folder = filesystem.isdir(root)
            if is_folder:
                names = {
                    p: posixpath.join(given, posixpath.relpath(p, root)) for p in _walk(filesystem, root)
                }
            else:
                matches = filesystem.glob(root) if glob.has_magic(root) else []
                names = {match: match for match in matches if filesystem.isfile(match)}
            files = [_file(filesystem, found, names[found]) for found in sorted(names, key=_natural)]
    except ImportError as error:
        raise BadRequest(f"{given}: {error}") from None
    if not files and not is_folder:
        raise NotFound(f"there is no file or folder {given}")
    return files, is_folder


def _walk(filesystem: Any, folder: str) -> Iterator[str]:
    """Like fsspec's `find`, but it follows links and leaves out what writers hide, such as `_temporary`."""
    for path in filesystem.ls(folder, detail=False):
        name = posixpath.basename(path.rstrip("/"))
        if path.rstrip("/") == folder.rstrip("/") or name.startswith("."):
            continue
        if not filesystem.isdir(path):
            yield path
        elif not name.startswith("_"):
            yield from _walk(filesystem, path)


def _file(filesystem: Any, path: str, name: str) -> File:
    info = filesystem.info(path)
    return File(filesystem, path, name, info["size"] or 0, str([info.get(key) for key in _TIME_KEYS]))


def _natural(path: str) -> tuple[list[Any], str]:
    """Shard 2 comes before shard 10."""
    return [int(part) if i % 2 else part for i, part in enumerate(re.split(r"([0-9]+)", path))], path
