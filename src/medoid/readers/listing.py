"""What a disk, a store or a web server holds. Only "not found" means absent, and any other failure is raised.

fsspec's `exists`, `isdir`, `glob` and `walk` take a failure for "nothing there", so readers ask here.
"""

import glob
import os
import posixpath
import re
import secrets
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextvars import ContextVar
from functools import partial
from typing import Any, TypeVar
from urllib.parse import quote, unquote

from medoid.errors import BadRequest, Unavailable
from medoid.pool import Pool
from medoid.readers import tar_files
from medoid.readers.listed_keys import Info, ListedKeys
from medoid.readers.web_pages import ENDING

S = TypeVar("S")
T = TypeVar("T")

# Other protocols, such as tar and ftp, may read all their files through one position or connection.
_CONCURRENT = {"local", "http", "https", "s3", "gs", "gcs", "abfs", "az", "hf"}
_REQUESTS = 16  # at a time
_is_asking = ContextVar("is_asking", default=False)

# The drafts, logs and copies of Spark, Hadoop, Hive, medoid, editors, version control and operating systems.
_LEFTOVER = re.compile(
    r"_(temporary|temp|tmp|staging|unfinished|logs|delta_log|spark_metadata)|__MACOSX|__pycache__|lost\+found"
    r"|\.(hoodie|ipynb_checkpoints|cache|git|hg|svn|dvc|venv|vscode|idea|snapshot|DS_Store|Trash(es|-[0-9]+)?)"
    r"|\.(_|#|spark-staging-|hive-staging).*|\..*\.(crc|swp)"
)
_QUOTED = re.compile("(%[0-9A-Fa-f]{2})+")


def is_local(filesystem: Any) -> bool:
    return "local" in filesystem.protocol


def is_web(filesystem: Any) -> bool:
    return "http" in uncached(filesystem).protocol


def is_concurrent(filesystem: Any) -> bool:
    protocol = filesystem.protocol
    return not _CONCURRENT.isdisjoint([protocol] if isinstance(protocol, str) else protocol)


def side_by_side(filesystem: Any, ask: Callable[[S], T], subjects: Sequence[S]) -> list[T]:
    """A request for each file or folder must not wait for the one before, where each takes a round trip."""
    is_nested = _is_asking.get()  # or the requests would multiply with each level of folders
    if len(subjects) < 2 or is_nested or is_local(filesystem) or not is_concurrent(filesystem):
        return list(map(ask, subjects))

    def asked(subject: S) -> T:
        before = _is_asking.set(True)
        try:
            return ask(subject)
        finally:  # a pool that can start no thread works in the caller's
            _is_asking.reset(before)

    with Pool(_REQUESTS) as pool:
        return list(pool.map(asked, subjects))


def uncached(filesystem: Any) -> Any:
    """What lies behind a cache such as `simplecache::`, which answers for it only in part."""
    while type(filesystem).__module__ == "fsspec.implementations.cached":
        filesystem = filesystem.fs
    return filesystem


def unquoted(filesystem: Any, path: str) -> str:
    """As on the server's disk. A link may spell `lang=en` as `lang%3Den`."""
    return unquote(path) if is_web(filesystem) else path


def quoted(filesystem: Any, name: str) -> str:
    return quote(name, safe="=:@+,") if is_web(filesystem) else name


def without_query(filesystem: Any, path: str) -> str:
    """A link such as `a.parquet?download=true` is to the file `a.parquet`."""
    return path.partition("?")[0] if is_web(filesystem) else path


def look_up(filesystem: Any, path: str, keys: ListedKeys | None = None) -> Info | None:
    if keys and keys.knows(path):
        return keys.info(path)
    try:
        return uncached(filesystem).info(path)
    except (FileNotFoundError, NotADirectoryError):
        return None


def is_there(filesystem: Any, path: str, keys: ListedKeys | None = None) -> bool:
    """For a name that the user did not give. Some stores deny whatever they lack, such as a made-up name."""
    try:
        return look_up(filesystem, path, keys) is not None
    except PermissionError:
        try:
            look_up(filesystem, _made_up(posixpath.dirname(path)))
        except PermissionError:
            return False
        raise


def files_under(filesystem: Any, root: str, keys: ListedKeys) -> list[str]:
    """A folder of leftovers may stand for all that is in it."""
    if _lists_keys(filesystem):
        return [key for key in keys.under(filesystem, root) if not key.endswith("/")]
    walk = _walk(filesystem, root, lambda path: not is_leftover(path))
    return [path for path, is_folder in walk if not is_folder or is_leftover(path)]


def is_leftover(path: str) -> bool:
    return bool(_LEFTOVER.fullmatch(posixpath.basename(path)))


def first_wild(filesystem: Any, parts: list[str], literal: int) -> int | None:
    """The place of a pattern's first part with a wildcard. The first `literal` parts were not typed."""
    wild = re.compile("[*[]" if is_web(filesystem) else "[*[?]")  # on the web a "?" starts the query
    return next((at for at, part in enumerate(parts) if at >= literal and wild.search(part)), None)


def with_single_slashes(filesystem: Any, pattern: str, literal: int) -> str:
    """As `$DIR/*` is meant if DIR ends in one. Further up, a store's key or a URL may really have two."""
    parts = pattern.split("/")
    fixed = 0 if is_local(filesystem) else first_wild(filesystem, parts, literal) or 0
    start = "/".join(parts[:fixed]).rstrip("/")
    return start + re.sub("/+", "/", pattern.removeprefix(start))


def tidied(key: str) -> str:
    """A store's key as it is written. Some stores drop spare slashes by themselves, and others do not."""
    return re.sub(r"/(\.?(/|$))+", "/", key)


def matches(filesystem: Any, pattern: str, literal: int = 0, keys: ListedKeys | None = None) -> list[str]:
    """The files and folders that a pattern names, by way of links too."""
    from fsspec.utils import glob_translate

    parts = pattern.rstrip("/").split("/")
    fixed = first_wild(filesystem, parts, literal) or 0
    root = "/".join(parts[:fixed]) or filesystem.root_marker
    parts[:fixed] = map(glob.escape, parts[:fixed])
    parts = [_QUOTED.sub(lambda each: glob.escape(unquoted(filesystem, each[0])), part) for part in parts]
    starts = [re.compile(glob_translate("/".join(parts[:end]))) for end in range(fixed + 1, len(parts))]
    whole = re.compile(glob_translate("/".join(parts)))
    if parts[-1] == "**":
        starts.append(whole)

    def may_lead_on(folder: str) -> bool:
        is_lost = posixpath.basename(folder) == "lost+found"  # which only root may list
        return not is_lost and any(start.match(unquoted(filesystem, folder)) for start in starts)

    try:
        top = _entries(filesystem, root)
    except (FileNotFoundError, NotADirectoryError):
        return []
    found, walk = [], _walk(filesystem, root, may_lead_on, top)
    is_shallow = len(parts) == fixed + 1 and parts[-1] != "**"
    if _lists_keys(filesystem):
        keys = keys or ListedKeys()
        keys.add(top)
        if not (is_shallow and all(each["name"].rstrip("/") != root for each in top)):
            walk = _with_folders(keys.under(filesystem, root), root)
    for path, is_folder in walk:
        plain = root + re.sub("/+", "/", path.removeprefix(root))
        names = (unquoted(filesystem, each) for each in (plain, without_query(filesystem, plain)))
        if any(map(whole.match, names)) and (is_folder or not pattern.endswith("/")):
            found.append(path)
        elif tar_files.is_tar(filesystem) and may_lead_on(path):
            tar_files.refuse_link_out(filesystem, path, root)
    return found


def _with_folders(keys: Iterable[str], root: str) -> Iterator[tuple[str, bool]]:
    """As `_walk` gives them, from a store's own listing."""
    folders = set()
    for key in keys:
        folders |= {key[: end.start()] for end in re.finditer("(?<=[^/])/", key) if end.start() > len(root)}
        if not key.endswith("/"):
            yield key, False
    yield from ((folder, True) for folder in folders)


def held(
    filesystem: Any, folder: str, names: Sequence[str], by_page: bool, keys: ListedKeys | None = None
) -> list[str]:
    """Those of these folders that lie in a folder. A web server may answer any name.

    So its page is read, or else a made-up name is tried too.
    """
    if not is_web(filesystem):
        return [name for name in names if is_there(filesystem, f"{folder}/{name}", keys)]
    if not by_page:
        there = [name for name in names if is_there(filesystem, f"{folder}/{name}/")]
        return there if there and not is_there(filesystem, f"{_made_up(folder)}/") else []
    try:
        linked = {each["name"] for each in _entries(filesystem, folder)}
        return [name for name in names if f"{folder}/{name}" in linked]
    except (FileNotFoundError, PermissionError):
        return []
    except Unavailable:
        return [name for name in names if is_there(filesystem, f"{folder}/{name}/")]


def _made_up(folder: str) -> str:
    return posixpath.join(folder, secrets.token_hex(8))


def _entries(filesystem: Any, folder: str) -> list[Info]:
    return uncached(filesystem).ls(folder, detail=True)


def _walk(
    filesystem: Any,
    folder: str,
    enters: Callable[[str], bool],
    entries: list[Info] | None = None,
    above: frozenset[str] = frozenset(),
) -> Iterator[tuple[str, bool]]:
    """Each path under a folder, and whether it is a folder. A link back to one above is not followed."""
    place = os.path.realpath(folder) if is_local(filesystem) else folder
    if place in above:
        return
    if entries is None:
        entries = _entries(filesystem, folder)
    # In an archive, "." may be a folder like any other.
    inside = [
        entry
        for entry in entries
        if (path := entry["name"].rstrip("/")) != folder.rstrip("/")
        if posixpath.basename(path) not in (".", "..") or path == "."
    ]
    for own in side_by_side(filesystem, partial(_branch, filesystem, enters, above | {place}), inside):
        yield from own


def _branch(
    filesystem: Any, enters: Callable[[str], bool], above: frozenset[str], entry: Info
) -> list[tuple[str, bool]]:
    """An entry of a folder, and what lies under it."""
    path, kind = entry["name"].rstrip("/"), entry["type"]
    name = posixpath.basename(path)
    if kind == "other" and is_web(filesystem):
        kind = "directory" if enters(path) and _is_web_folder(filesystem, path) else "file"
    elif kind not in ("file", "directory") and enters(path):
        # A link that leads nowhere may be to a disk that is not mounted, unless it is named like a file.
        is_file = ENDING.search(name) or name.startswith(".")
        kind = ((look_up(filesystem, path) if is_file else filesystem.info(path)) or entry)["type"]
    below = _walk(filesystem, path, enters, None, above) if kind == "directory" and enters(path) else ()
    try:
        return [(path, kind == "directory"), *below]
    except FileNotFoundError:
        if not is_local(filesystem) or os.path.lexists(path):
            raise
        return [(path, False)]  # it has gone since it was listed, which shows once it is looked at


def _is_web_folder(filesystem: Any, url: str) -> bool:
    """Some servers link a folder without a slash at its end."""
    info = look_up(filesystem, url)
    if not (info and info["is_page"] and is_there(filesystem, f"{url}/")):
        return False
    if is_there(filesystem, f"{_made_up(posixpath.dirname(url))}/"):
        raise BadRequest(
            f"{url} may or may not be a folder, as its server answers any name; narrow the pattern"
        )
    return True


def _lists_keys(filesystem: Any) -> bool:
    """Whether it is a store with a listing of its own. Its keys are not folders: a walk would miss a//b."""
    filesystem = uncached(filesystem)
    own = getattr(type(filesystem), "_find" if filesystem.async_impl else "find")
    walkers = ("fsspec.spec", "fsspec.asyn", "fsspec.implementations.dirfs")
    return not is_local(filesystem) and own.__module__ not in walkers
