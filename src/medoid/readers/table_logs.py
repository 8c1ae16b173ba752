"""Refusing a table's files where they are given without it. They include deleted and rewritten rows."""

import glob
import os
import posixpath
import re
from collections import defaultdict
from collections.abc import Container, Sequence
from contextlib import suppress
from functools import partial
from itertools import groupby
from typing import Any

from medoid.errors import BadRequest, Error, Forbidden, Unavailable
from medoid.readers import listing
from medoid.readers.files import File, name_of, reading
from medoid.readers.listed_keys import ListedKeys
from medoid.readers.tables.delta import open_delta
from medoid.readers.tables.iceberg import METADATA
from medoid.readers.tables.places import Places
from medoid.readers.tables.table import by_library

_LOGS = {"_delta_log": "Delta", ".hoodie": "Hudi", "_spark_metadata": "Spark streaming"}
# Files that only such a table has, whatever its folders are called.
_LANCE = re.compile(r".*/(_versions/[0-9]+\.manifest|_deletions/[0-9-]+\.(arrow|bin)|data/[^/]*\.lance)")
_SITE = re.compile("https?://[^/]*")


def refuse_logged_table(files: Sequence[File], advice: str, named: Container[File] = ()) -> None:
    """A Delta table's current files may be `named` one by one."""
    under = defaultdict[Any, defaultdict[str, list[File]]](lambda: defaultdict(list))
    for file in files:
        if _LANCE.fullmatch(file.place):
            raise BadRequest(
                f"{file.name} is in a table of Lance; to read its rows, give the table's folder by itself"
            )
        if METADATA.fullmatch(file.place):
            raise table_refusal(file, "Iceberg", advice)
        for folder in _folders_above(file, file in named):
            under[file.filesystem][folder].append(file)
    check = partial(_check_folder, advice, named, set[File]())
    # Each web server is a filesystem, and there may be hundreds.
    for _, own in groupby(under, lambda each: (listing.is_web(each) and listing.is_concurrent(each)) or each):
        alike = list(own)
        listing.side_by_side(alike[0], check, [place for each in alike for place in under[each].items()])


def table_refusal(file: File, kind: str, advice: str) -> BadRequest:
    is_read = kind in ("Delta", "Iceberg")
    way = "give the table's folder by itself" if is_read else "write the current rows as plain Parquet"
    return BadRequest(
        f"{file.name} is in a table of {kind}, whose files include deleted and outdated rows, and may lack "
        f"what only its log has; {way}, or {advice}"
    )


def _folders_above(file: File, is_named: bool) -> list[str]:
    """Those that may be its table, on either side of a link. Spark streams CSV and JSON too."""
    is_signed = is_named and file.place != file.path  # for that file alone
    if is_signed or not (file.suffix == ".parquet" or file.stem.startswith("part-")):
        return []
    folders = []
    for own in map(posixpath.dirname, _spellings(file)) if file.is_local else [file.folder]:
        folder = re.sub(r"(/[^/=]+(=|%3[Dd])[^/]*)+$", "", own)
        while folder.strip("/") and not re.fullmatch("https?:", folder) and folder not in folders:
            folders.append(folder)
            folder = posixpath.dirname(folder)
    return folders


def _spellings(file: File) -> list[str]:
    """The file may itself be a link."""
    is_link = file.is_local and os.path.islink(file.path)
    return [file.path, file.resolved, *([os.path.realpath(file.path)] if is_link else ())]


def _check_folder(
    advice: str, named: Container[File], without_folders: set[File], place: tuple[str, list[File]]
) -> None:
    folder, inside = place
    if (first := inside[0]) in without_folders:
        return
    is_top = bool(_SITE.fullmatch(folder)) and all(file.folder != folder for file in inside)
    with reading(first.name):
        try:
            kind = _kind_of_site(first, folder) if is_top else _kind_around(first, folder, first in named)
        except Unavailable:
            if not (listing.is_web(first.filesystem) and all(file in named for file in inside)):
                raise
            without_folders.update(inside)  # a server of files may fail on any other name
            return
        current = _current_files(first.filesystem, folder) if kind == "Delta" and first in named else ()
    for file in inside:
        paths = (listing.unquoted(file.filesystem, each) for each in _spellings(file))
        if kind and not (file in named and any(each in current for each in paths)):
            raise table_refusal(file, kind, advice)


def _kind_of_site(file: File, top: str) -> str | None:
    """Its front page lists no folder, and a name at its top may be any other service's."""
    with suppress(Error, OSError):
        return _kind_around(file, top, True)
    return None


def _kind_around(file: File, folder: str, is_named: bool) -> str | None:
    """Nobody has asked for the pages above a named URL, and they may be those of a whole site."""
    try:
        return _kind(file.filesystem, folder, not is_named, file.keys)
    except Forbidden:  # it is above the locations that a node may read
        if listing.is_web(file.filesystem) and not file.partition:
            return None
    try:
        return _kind(file.filesystem.above(), folder, False, None)
    except (Forbidden, PermissionError):
        return None


def _kind(filesystem: Any, folder: str, by_page: bool, keys: ListedKeys | None) -> str | None:
    held = listing.held(filesystem, folder, [*_LOGS, "metadata"], by_page, keys)
    for log in filter(_LOGS.get, held):
        return _LOGS[log]
    try:
        notes = (
            listing.matches(filesystem, f"{glob.escape(folder)}/metadata/*.metadata.json*") if held else []
        )
    except PermissionError:  # many folders have that name, and not all are this user's
        return None
    return "Iceberg" if any(map(METADATA.fullmatch, notes)) else None


def _current_files(filesystem: Any, table: str) -> set[str]:
    """Those that say all by themselves: they have lost no row, and have their columns' names and values."""
    places = Places(filesystem, partial(_inside_only, table))
    try:
        with by_library("Delta", name_of(filesystem, table)):
            return {
                listing.unquoted(filesystem, each) for each in open_delta(places, table, None).plain_files
            }
    except BadRequest:
        return set()


def _inside_only(table: str, url: str) -> tuple[Any, str]:
    raise BadRequest(f"{url} may lie outside {table}")
