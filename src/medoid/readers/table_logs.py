"""Tables that keep the files of deleted and rewritten rows, so that only their log says which files count."""

import glob
import json
import posixpath
import re
from collections import defaultdict
from collections.abc import Container, Sequence
from typing import Any
from urllib.parse import unquote

from medoid.errors import BadRequest, Forbidden, Unavailable
from medoid.readers import listing
from medoid.readers.files import File, reading

_LOGS = {"_delta_log": "Delta", ".hoodie": "Hudi", "_spark_metadata": "Spark streaming"}


def refuse_logged_table(files: Sequence[File], advice: str, named: Container[File] = ()) -> None:
    """Only Delta's log is read, and only to let its current files be `named` one by one."""
    under = defaultdict[str, list[File]](list)
    for file in files:
        folder = re.sub(r"(/[^/=]+(=|%3[Dd])[^/]*)+$", "", file.folder)
        is_signed = file in named and file.place != file.path  # for that file alone
        # Spark streams CSV and JSON too.
        while (
            folder.strip("/")
            and (file.suffix == ".parquet" or file.stem.startswith("part-"))
            and not is_signed
        ):
            under[folder].append(file)
            if re.fullmatch("https?:(//[^/]*)?|", folder := posixpath.dirname(folder)):
                break  # a site's front page lists no folder above
    without_folders = set[File]()
    for folder, inside in (
        (folder, inside) for folder, inside in under.items() if inside[0] not in without_folders
    ):
        filesystem, is_named = inside[0].filesystem, inside[0] in named
        with reading(inside[0].name):
            try:
                kind = _kind_around(inside[0], folder, is_named)
            except Unavailable:
                if not (listing.is_web(filesystem) and all(file in named for file in inside)):
                    raise
                without_folders.update(inside)  # a server of files may fail on any other name
                continue
            current = _current_files(filesystem, folder) if kind == "Delta" and is_named else ()
        for file in inside if kind else ():
            if not (file in named and listing.unquoted(filesystem, file.path) in current):
                raise BadRequest(
                    f"{file.name} is in a table of {kind}, whose files include deleted and outdated rows; "
                    f"write the current rows as plain Parquet, or {advice}"
                )


def _kind_around(file: File, folder: str, is_named: bool) -> str | None:
    """Nobody has asked for the pages above a named URL, and they may be those of a whole site."""
    try:
        return _kind(file.filesystem, folder, by_page=not is_named)
    except Forbidden:  # it is above the locations that a node may read
        if listing.is_web(file.filesystem) and not file.partition:
            return None
    try:
        return _kind(file.filesystem.above(), folder, by_page=False)
    except (Forbidden, PermissionError):
        return None


def _kind(filesystem: Any, folder: str, by_page: bool) -> str | None:
    for log in listing.held(filesystem, folder, list(_LOGS), by_page):
        return _LOGS[log]
    parent, name = posixpath.split(folder)
    has_notes = name == "data" and listing.held(filesystem, parent, ["metadata"], by_page)
    if has_notes and listing.matches(filesystem, f"{glob.escape(parent)}/metadata/*.metadata.json"):
        return "Iceberg"
    return None


def _current_files(filesystem: Any, table: str) -> set[str]:
    """Those that a commit added, and that have lost no row since. Old commits are cleaned up first."""
    is_current, log = {}, f"{table}/_delta_log"
    for commit in sorted(listing.matches(filesystem, f"{log}/{'[0-9]' * 20}.json", log.count("/") + 1)):
        with filesystem.open(commit, "rb") as file:
            lines = file.read().decode().split("\n")
        for line in map(json.loads, filter(str.strip, lines)):
            if action := line.get("add") or line.get("remove"):
                is_whole = "add" in line and not action.get("deletionVector")
                is_current[f"{listing.unquoted(filesystem, table)}/{unquote(action['path'])}"] = is_whole
    return set(filter(is_current.get, is_current))
