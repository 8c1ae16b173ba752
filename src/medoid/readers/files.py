"""Files, on this machine or wherever fsspec reaches."""

import csv
import io
import math
import os
import posixpath
import re
import stat
import threading
import weakref
import zipfile
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from dataclasses import dataclass, field, replace
from fnmatch import fnmatchcase
from functools import cached_property, partial
from typing import Any, NamedTuple
from urllib.parse import unquote

import pyarrow as pa
import xxhash

from medoid.api.locations import decoded
from medoid.errors import HIDDEN, BadRequest, Forbidden, NotFound, Unavailable, without_credentials
from medoid.readers import listing, tar_files
from medoid.readers.listed_keys import ListedKeys
from medoid.readers.outages import has_changed, may_pass

PathLike = str | os.PathLike[str]
UrlToFs = Callable[[str], tuple[Any, str]]

_TURNS = weakref.WeakKeyDictionary[Any, threading.RLock]()
_ARCHIVES = weakref.WeakKeyDictionary[Any, "File"]()  # by their OpenFiles
_COMPRESSIONS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd", ".zstd": "zstd", ".lz4": "lz4"}
# Each protocol has its own name for a file's time or checksum.
_VERSION_KEYS = (
    *("mtime", "LastModified", "Last-Modified", "last_modified", "updated", "modify", "modificationTime"),
    *("ETag", "etag", "Content-MD5", "Digest", "sha", "blob_id", "CRC"),
)
_OF_A_TABLE = re.compile(r"_versions/[0-9]+\.manifest|_delta_log|metadata/[^/]*\.metadata\.json(\.gz)?")
_CHANGED = "it has changed while it was read"
_AN_END = 1 << 13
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
    """Equal however it was named. A path alone leaves out the protocol, and the host or archive."""

    filesystem: Any = field(repr=False)
    path: str = field(repr=False, compare=False)  # only for opening it: a URL may hold credentials
    name: str = field(compare=False)  # as the user would write it, less any credentials
    size: int = field(compare=False)
    changed: str = field(compare=False)  # differs once it is rewritten, but also by how a store was asked
    resolved: str = field(repr=False, compare=False)  # the path, with any links to folders followed
    tag: str = field(default="", repr=False, compare=False)  # a store's own name for its content
    ends: str = field(default="", repr=False, compare=False)  # `ends_now`, as another process found them
    is_matched: bool = field(default=False, repr=False, compare=False)  # so no user has spelled its name
    keys: ListedKeys | None = field(default=None, repr=False, compare=False)  # that were listed with it
    _spelling: str = field(init=False, repr=False)

    def __post_init__(self) -> None:
        object.__setattr__(self, "_spelling", listing.unquoted(self.filesystem, self.resolved))

    @property
    def is_local(self) -> bool:
        return listing.is_local(self.filesystem)

    @property
    def is_dead_link(self) -> bool:
        return self.is_local and not os.path.exists(self.path)

    @property
    def outermost(self) -> "File":
        """The file that holds its bytes: itself, or its archive."""
        archive = _archive(self.filesystem, self.name)
        return archive.outermost if archive else self

    @property
    def is_in_tar(self) -> bool:
        return tar_files.is_tar(listing.uncached(self.filesystem))

    @cached_property
    def version(self) -> str:
        """Differs once its bytes do. A tar has no checksums, and often no real times."""
        if not self.is_in_tar:
            return self.tag or self.changed
        with turn_at(self.filesystem):  # each step back would unpack a compressed one from its start
            return self.content

    @property
    def on_disk(self) -> str | None:
        return self.outermost.path if self.outermost.is_local else None

    @property
    def place(self) -> str:
        """The path without a URL's query."""
        query = r"[?#].*" if listing.is_web(self.filesystem) else r"\?[^/]*=.*"
        return self.path if self.is_local else re.sub(query, "", self.path)

    @property
    def compression(self) -> str | None:
        return _COMPRESSIONS.get(posixpath.splitext(self.place)[1].lower())

    @property
    def stem(self) -> str:
        return self._split_name()[0]

    @property
    def spelled_stem(self) -> str:
        """With any escapes of its URL."""
        return self._split_name(as_spelled=True)[0]

    @property
    def unnumbered(self) -> str:
        """The stem without its shard number."""
        return re.sub(r"[_.-]*[0-9]+$", "", self.stem) or self.stem

    @property
    def series(self) -> str:
        """Its place without what tells the shards of one set apart."""
        return re.sub(r"=[^/]*|[0-9a-f-]{8,}|[0-9]+", "", self.place)

    @property
    def suffix(self) -> str:
        return self._split_name()[1].lower()

    @property
    def folder(self) -> str:
        return posixpath.dirname(self.place)

    @property
    def partition(self) -> dict[str, str]:
        """From folders such as lang=en, anywhere in the path, as DuckDB reads them."""
        parts = re.sub(r"^\w+://[^/]*", "", self.folder).split("/")
        folders = (listing.unquoted(self.filesystem, part).partition("=") for part in parts)
        return {unquote(key): unquote(value) for key, equals, value in folders if key and equals}

    @cached_property
    def head(self) -> bytes:
        return self.first(512)

    @property
    def content(self) -> str:
        """A digest of every byte."""
        digest = xxhash.xxh3_64()
        with reading(self.name), self.open() as source:
            while block := source.read_buffer(1 << 20):
                digest.update(block)
        return digest.hexdigest()

    @property
    def sample(self) -> str:
        """Tells most other files of this name apart. A URL does that by itself, unless a part is hidden."""
        is_named = not (self.is_local or HIDDEN in self.name)
        return self.name if is_named else self.start

    @cached_property
    def start(self) -> str:
        return xxhash.xxh3_64_hexdigest(self.first(1 << 16))

    @cached_property
    def ends_now(self) -> str:
        """A digest of a web file's first and last bytes, on which its mirrors agree as their tags do not."""
        if not listing.is_web(self.filesystem):
            return ""
        if self.size <= 2 * _AN_END:  # or its server gives no size, and it is downloaded anyway
            return self.content
        with reading(self.name):
            ends = (self.filesystem.cat_file(self.path, at, at + _AN_END) for at in (0, self.size - _AN_END))
            return xxhash.xxh3_64_hexdigest(b"".join(ends))

    @property
    def has_version(self) -> bool:
        """A server may give neither a time nor a tag."""
        return self.changed != str([None] * len(_VERSION_KEYS))

    def edition(self) -> str:
        """The same for two readers only if they are given the same bytes, or empty if that is not known.

        It is stricter than `check_unchanged`, which allows for mirrors, and for copies that keep their time.
        """
        with reading(self.name):
            if self.is_local:
                info = self.filesystem.info(self.path)
                return str([info[key] for key in ("ino", "created", "mtime")])
            return self.filesystem.edition(self.path) if listing.is_web(self.filesystem) else self.version

    def first(self, size: int) -> bytes:
        with reading(self.name), self.open(in_order=False) as source:
            return source.read(size)

    def open(self, in_order: bool = True) -> Any:
        """The bytes as stored, seekable. Arrow reads a local file without the GIL."""
        if self.is_local and not hasattr(self.filesystem, "check"):  # a confined one opens it itself
            return pa.OSFile(self.path)
        return pa.PythonFile(_InTurn(self.filesystem, self.path, in_order), "r")

    def check_unchanged(self) -> None:
        """Few formats would show that they were rewritten between two reads."""
        now = file_at(self.filesystem, self.path, self.name)
        # A store may give a file's time in one way when it lists it, and in another when it is asked.
        is_same_version = now.tag == self.tag if self.tag else now.changed == self.changed
        if self.ends and not (is_same_version and self.has_version):
            is_same_version = now.size == self.size and self.ends_now == self.ends
        if now.size != self.size or not is_same_version:
            raise BadRequest(_CHANGED)
        # An archive's members are listed once, so they never seem to change.
        if archive := _archive(self.filesystem, self.name):
            archive.check_unchanged()

    def stream(self) -> Any:
        """The bytes after decompression. Through a buffer they are Arrow's own, which any thread may free."""
        # Google's store unpacks a file that is marked as gzip-encoded, whatever its name.
        is_unpacked = self.compression == "gzip" and not self.is_local and self.head[:1] not in b"\x1f"
        return pa.input_stream(
            self.open(), compression=None if is_unpacked else self.compression, buffer_size=1 << 12
        )

    def text(self) -> io.TextIOWrapper:
        return io.TextIOWrapper(self.stream(), encoding="utf-8-sig", newline="")

    def _split_name(self, as_spelled: bool = False) -> tuple[str, str]:
        name = posixpath.basename(self.place)
        name = name if as_spelled else listing.unquoted(self.filesystem, name)
        return posixpath.splitext(posixpath.splitext(name)[0] if self.compression else name)


def _archive(filesystem: Any, name: str) -> File | None:
    """The file that holds this filesystem, as it was when it was first asked for."""
    opened = getattr(listing.uncached(filesystem), "of", None)
    if opened and opened not in _ARCHIVES:
        _ARCHIVES[opened] = _file(opened.fs, opened.path, name)
        _archive(opened.fs, name)
    return _ARCHIVES[opened] if opened else None


def turn_at(filesystem: Any) -> AbstractContextManager[object]:
    is_shared = listing.is_concurrent(filesystem)
    return nullcontext() if is_shared else _TURNS.setdefault(filesystem, threading.RLock())


class _InTurn:
    """An open file, each of whose calls has the filesystem to itself."""

    def __init__(self, filesystem: Any, path: str, in_order: bool) -> None:
        self._turn = turn_at(filesystem)
        with self._turn:
            self._file = filesystem.open(path, "rb")
        if not in_order and (cache := getattr(self._file, "cache", None)) and cache.name == "readahead":
            from medoid.readers.read_ahead import Windows  # fsspec is slow to import

            self._file.cache = Windows(cache.fetcher, cache.size)
        self._most_read = getattr(filesystem, "most_read", math.inf)

    def read(self, size: int = -1) -> bytes:
        if size > self._most_read:
            raise Forbidden(f"it has a block of {size:,} bytes, which is too large for a node's memory")
        with self._turn:
            return self._file.read(size)

    def __getattr__(self, name: str) -> Any:
        member = getattr(self._file, name)

        def in_turn(*arguments: Any) -> Any:
            with self._turn:
                return member(*arguments)

        return in_turn if callable(member) else member


class Found(NamedTuple):
    """What one path stands for."""

    name: str
    files: list[File]  # in natural order
    is_folder: bool
    hidden: list[str]  # writers' leftovers, such as `_temporary`, and names that start with a dot
    set_apart: list[File]  # the files under those of these names that are no known leftovers
    filesystem: Any = None  # of a folder
    root: str = ""


def shown(path: PathLike) -> str:
    """The path as it may be printed and stored. In a lone URL even a space does not end the query."""
    text = os.fspath(path)
    hidden = without_credentials(re.sub(r"\s", "%20", text))
    return hidden if HIDDEN in hidden else text


@contextmanager
def reading(name: str) -> Iterator[None]:
    """Whatever goes wrong inside is reported as bad input in the named file, unless it may pass."""
    try:
        yield
    except (BadRequest, Unavailable) as error:
        raise type(error)(str(error) if str(error).startswith(name) else f"{name}: {error}") from None
    except UnicodeError:
        raise BadRequest(f"{name}: it holds text that is not UTF-8; save it as UTF-8") from None
    except Exception as error:
        if "://" not in name and not isinstance(error, _READ_ERRORS):  # each protocol has errors of its own
            raise
        if has_changed(error):
            raise BadRequest(f"{name}: {_CHANGED}") from None
        kind = Unavailable if may_pass(error) and "://" in name else BadRequest
        raise kind(f"{name} cannot be read: {cause_of(error, name)}") from None


def cause_of(error: BaseException, name: str) -> str:
    """A library may quote any piece of a URL in any spelling, so words that quote are not passed on."""
    may_quote = HIDDEN in name and re.search(r"['\"/@?=]", str(error))
    return type(error).__name__ if may_quote else without_credentials(str(error))[:300]


def is_pipe(path: PathLike) -> bool:
    try:
        return stat.S_ISFIFO(os.stat(path).st_mode)
    except (OSError, ValueError):
        return False


def find_files(path: PathLike, confinement: UrlToFs | None = None) -> list[Found]:
    """A file or a folder, or each that a pattern matches."""
    return search_for(path, confinement)()


def search_for(path: PathLike, confinement: UrlToFs | None) -> Callable[[], list[Found]]:
    """The requests of `find_files`, which any thread may make."""
    from medoid.readers.web_files import url_to_fs  # slow to import, and most commands read no file

    name = shown(given := "::".join(map(decoded, os.fspath(path).split("::"))))
    if not given:  # as an unset variable gives; fsspec would take the current folder
        raise BadRequest("a path is empty")
    if is_pipe(given):
        raise BadRequest(f"{name} is a pipe, and rows are read more than once; save them in a file first")
    with reading(name):
        try:
            filesystem, root = (confinement or url_to_fs)(given)
        except ImportError as error:
            raise BadRequest(str(error)) from None
        filesystem.invalidate_cache()  # fsspec reuses the instance, with listings of any age
        _archive(filesystem, name)
    literal = _untyped_parts(given) if listing.is_local(filesystem) else 0
    return partial(_search, filesystem, root, name, literal)


def _search(filesystem: Any, root: str, name: str, literal: int) -> list[Found]:
    with reading(name), turn_at(filesystem):
        if tar_files.is_tar(filesystem) and not filesystem.isfile(root):
            tar_files.check_end(filesystem)
        # A key may really have two slashes, but what medoid writes under such a URL has one.
        for spelling in dict.fromkeys([root, root if listing.is_web(filesystem) else listing.tidied(root)]):
            if found := _named_by(filesystem, spelling, name, literal):
                return found
    raise NotFound(f"there is no file or folder {name}")


def _named_by(filesystem: Any, root: str, name: str, literal: int) -> list[Found]:
    is_pattern = listing.first_wild(filesystem, root.split("/"), literal) is not None
    is_pattern &= not (listing.is_web(filesystem) and "?" in root)
    # A file's own name may hold a "[". A server may answer anything to a "*".
    may_be_a_name = listing.is_local(filesystem) or not (is_pattern and "*" in root)
    if may_be_a_name and (listing.is_there if is_pattern else listing.look_up)(filesystem, root):
        return [_found(filesystem, root, name, ListedKeys())]
    return find_matches(filesystem, root, literal) if is_pattern else []


def _untyped_parts(given: str) -> int:
    """How many parts of the whole path are the current or the home folder, whose names are no patterns."""
    start = re.sub("^(file|local):(//)?", "", given).partition("/")[0]
    folder = os.path.expanduser(start) if start.startswith("~") else start and os.getcwd()
    return len(folder.rstrip("/").split("/")) if folder else 0


def find_matches(filesystem: Any, pattern: str, literal: int = 0) -> list[Found]:
    pattern = listing.with_single_slashes(filesystem, pattern, literal)
    paths = dict.fromkeys(listing.matches(filesystem, pattern, literal, keys := ListedKeys()))
    wanted = pattern.split("/")
    fixed = listing.first_wild(filesystem, wanted, literal) or 0
    taken, hidden, set_apart, links = [], set[str](), list[File](), dict[str, str]()
    for path in sorted(paths, key=lambda path: _natural(listing.unquoted(filesystem, path))):
        place = listing.without_query(filesystem, path)
        if start := _hidden_start(place, fixed, wanted[fixed:]):
            hidden.add(name_of(filesystem, start))
            set_apart += [] if _is_left_over(place, fixed) else found_at(filesystem, path, keys).files
        elif place != path and place in paths:  # another view of a file that has a plain link
            hidden.add(name_of(filesystem, path))
        elif links.setdefault(place, path) != path and _is_named_like(place, pattern):
            raise BadRequest(
                f"{shown(place)} is linked with several queries, which may give the same rows or others; "
                "name each URL to read"
            )
        else:
            taken.append(path)
    found = listing.side_by_side(filesystem, partial(found_at, filesystem, keys=keys), taken)
    for first in found[:1]:
        first.hidden.extend(sorted(hidden))
        first.set_apart.extend(set_apart)
    return found


def _is_named_like(url: str, pattern: str) -> bool:
    """As `a.npy?raw=1` is, and `get?file=a.npy` is not."""
    return fnmatchcase(unquote(posixpath.basename(url)), unquote(posixpath.basename(pattern)))


def _hidden_start(path: str, fixed: int, wanted: Sequence[str] = ()) -> str | None:
    """The path up to a hidden name past its `fixed` parts, unless a pattern spells how that name starts."""
    parts, spelled = path.split("/"), [part for part in wanted if part[:1] not in "*?["]
    for at, part in enumerate(parts[fixed:], fixed):
        is_hidden = listing.is_leftover(part) or (part.startswith(".") and part != ".")
        if is_hidden and not any(fnmatchcase(part, each) for each in spelled):
            return "/".join(parts[: at + 1])
    return None


def _is_left_over(path: str, fixed: int) -> bool:
    return any(map(listing.is_leftover, path.split("/")[fixed:]))


def found_at(filesystem: Any, path: str, keys: ListedKeys | None = None) -> Found:
    found = _found(filesystem, path, name_of(filesystem, path), keys or ListedKeys())
    return found._replace(files=[replace(file, is_matched=True) for file in found.files])


def name_of(filesystem: Any, path: str) -> str:
    name = path if listing.is_local(filesystem) else shown(filesystem.unstrip_protocol(path))
    archive = _archive(filesystem, name)
    return f"{name}::{name_of(archive.filesystem, archive.resolved)}" if archive else name


def _found(filesystem: Any, root: str, name: str, keys: ListedKeys) -> Found:
    if (listing.look_up(filesystem, root, keys) or {}).get("type") != "directory":
        return Found(name, [_file(filesystem, root, name, keys)], False, [], [])
    files, hidden, set_apart, top = dict[File, None](), set(), list[File](), name.rstrip("/")

    def examined(path: str) -> tuple[str, File | None]:
        inside = path.removeprefix(root.rstrip("/") + "/")
        try:
            name = f"{top}/{inside}"
            return inside, None if _is_left_over(inside, 0) else _file(filesystem, path, name, keys)
        except FileNotFoundError:  # a table's writers and its upkeep remove files that its version lacks
            if not is_table:
                raise
            return inside, None

    paths = sorted(listing.files_under(filesystem, root, keys), key=_natural)
    is_table = any(_OF_A_TABLE.fullmatch(path, len(root.rstrip("/")) + 1) for path in paths)
    for inside, file in listing.side_by_side(filesystem, examined, paths):
        if start := _hidden_start(inside, 0):
            hidden.add(f"{top}/{start}")
            set_apart += [file] if file else []
        elif file:  # what a folder holds twice, by way of a link, is judged as a copy would be
            files[replace(file, resolved=inside) if file in files else file] = None
    return Found(name, list(files), True, sorted(hidden), set_apart, filesystem, root)


def file_at(filesystem: Any, path: str, name: str) -> File:
    """As it is now."""
    with turn_at(filesystem):
        filesystem.invalidate_cache(path)
        return _file(filesystem, path, name)


def _file(filesystem: Any, path: str, name: str, keys: ListedKeys | None = None) -> File:
    if listing.is_local(filesystem):
        info = listing.look_up(filesystem, path) or {"size": os.lstat(path).st_size}  # of a dead link
        resolved = posixpath.join(os.path.realpath(posixpath.dirname(path)), posixpath.basename(path))
    elif keys and keys.knows(path) and (listed := keys.info(path)):
        if hasattr(filesystem, "check"):  # a confined one would have refused to be asked
            filesystem.check(path)
        info, resolved = listed, path
    else:
        info, resolved = listing.uncached(filesystem).info(path), path
    changed = str([info.get(key) for key in _VERSION_KEYS])
    tag = str(info.get("ETag") or info.get("etag") or "").strip('"')
    return File(filesystem, path, name, info["size"] or 0, changed, resolved, tag, keys=keys)


def _natural(path: str) -> tuple[list[Any], str]:
    """Shard 2 comes before shard 10."""
    return [int(part) if i % 2 else part for i, part in enumerate(re.split(r"([0-9]+)", path))], path
