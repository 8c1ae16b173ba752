"""What an import decides in the same way, whether its client or a coordinator is in charge."""

import hashlib
import re
from collections.abc import Mapping, Sequence
from typing import Any

from xxhash import xxh3_64_hexdigest

from medoid.api.collections import ImportInfo
from medoid.api.export import Stamp
from medoid.errors import HIDDEN, Conflict
from medoid.rows.placement import SPLIT_AT, default_partitions

PARTS_A_FEED = 1 << 20
"""Parts are numbered within each file, or run of files, since its count is not known before it is read."""
NOTHING_WRITTEN = "nothing was written"
NOT_WHOLE = "run the import again to complete it"
"""Ends the refusal to finish an import that lacks some of what was sent."""
OUT_OF_TURN = "this import began out of turn with another, and must begin again"
MOST_BEGINNINGS = 4
BY_THE_NODES = " (by the nodes)"
_IN_PARTS = " in parts of "

Options = Mapping[str, Any]


def in_parts(fingerprint: str, part_bytes: int) -> str:
    """The fingerprint of an import whose parts have that size. Whoever resumes it must cut them so."""
    return f"{fingerprint}{_IN_PARTS}{part_bytes}"


def files_in(fingerprint: str) -> str:
    return fingerprint.partition(_IN_PARTS)[0]


def part_bytes_in(fingerprint: str) -> int:
    size = fingerprint.partition(_IN_PARTS)[2]
    return int(size) if size.isdecimal() else 0


def is_excerpt(excerpts: bytes, place: int) -> bool:
    """Of a file, or of the feed that starts with it, by the bits in an import's plan."""
    return place // 8 < len(excerpts) and bool(excerpts[place // 8] & 0x80 >> place % 8)


def claim_digest(name: str) -> str:
    """Stands for a prefix or a file's name from which IDs were made."""
    return xxh3_64_hexdigest(name.encode())


def makes_ids_of_urls(paths: Sequence[str], options: Options) -> bool:
    """Then it must know how earlier imports have spelled the files' names."""
    return options.get("id_from_path") is not None and any(re.search("(?i)https?://", each) for each in paths)


def must_begin_again(refusal: Conflict) -> bool:
    return OUT_OF_TURN in str(refusal)


def lacks_rows(counted: int, sent: int) -> Conflict:
    return Conflict(
        f"the cluster counts only {counted:,} of the {sent:,} rows that were sent, as after a restore of its "
        f"catalog: {NOT_WHOLE}"
    )


def new_placing(options: Options, rows: int, stamp: Stamp | None = None) -> dict[str, int]:
    """How to create the collection, as fields of CreateCollection."""
    asked = {key: options[key] for key in ("partitions", "placement_key") if options.get(key) is not None}
    expected = options.get("expected_rows")
    if stamp:
        asked.setdefault("placement_key", stamp.placement_key)
        if "partitions" not in asked and not expected:  # the export's digest now, and splits later
            most = max(SPLIT_AT, -(-max(rows, stamp.rows) // stamp.partitions))
            asked |= {"partitions": stamp.partitions, "split_at": most}
    return {**asked, "expected_rows": expected or rows}


def check_placing(name: str, options: Options, partitions: int, may_split: bool, placement_key: int) -> None:
    """A collection that exists must be placed as was asked."""
    asked = dict(options)
    if expected := options.get("expected_rows"):
        asked["partitions"] = max(default_partitions(expected), partitions * may_split)
    for key, actual in ("partitions", partitions), ("placement_key", placement_key):
        if asked.get(key) not in (None, actual):
            raise Conflict(
                f"collection {name!r} has {key} = {actual}, not {asked[key]}, and that cannot change; "
                "leave the option out, or copy the collection"
            )


def describe_input(paths: Sequence[str], options: Options) -> str:
    """For people, and to recognise the same input after its files were mended."""
    named = [
        f"{key}={options[key]}" for key in ("id_column", "id_from_path", "vector_column") if options.get(key)
    ]
    text = " ".join([*paths, *named]).encode(errors="replace")
    if len(text) <= 300:
        return text.decode()
    start = text[:280].decode(errors="ignore")
    if HIDDEN in text.decode() and HIDDEN not in start:  # which says that it may stand for several inputs
        start += f" ?{HIDDEN}"
    return f"{start}... {hashlib.sha256(text).hexdigest()[:16]}"


def supersedes(done: ImportInfo, other: ImportInfo) -> bool:
    """Whether `other` is a run on the same input before that was mended, and its rows are rewritten.

    If a bad file was removed instead, part of it is still there, and the user must decide.
    """
    same = done.source  # of which release 0.2.0 left out the last word
    is_same = other.source in (same, same.rpartition(" ")[0], _by_nodes(same)) or same == _by_nodes(
        other.source
    )
    earlier = is_same and _number(other) < _number(done)
    # URLs that differ only in their hidden users or queries may be different inputs.
    return earlier and HIDDEN not in other.source and other.rows <= (done.replaced or 0)


def _by_nodes(source: str) -> str:
    """How the nodes would describe what a client has read."""
    return source.rpartition(" (on ")[0] + BY_THE_NODES


def _number(info: ImportInfo) -> int:
    """Imports are numbered as they begin. Their times are by the clocks of different coordinators."""
    return int(info.import_id.rpartition("-")[2])


def closed_note(other: ImportInfo) -> str:
    return (
        f"import {other.import_id}, an earlier run on these paths, is closed. Any of its "
        f"{other.rows:,} rows that are no longer in the files stay in the collection"
    )


def started_over_note(import_id: str) -> str:
    return f"other files hold IDs of the unfinished import {import_id}, so all its rows are written anew"


def unfinished_note(import_id: str) -> str:
    return f"import {import_id} is unfinished: run it again to complete it, or abandon it"


def other_files() -> Conflict:
    return Conflict(
        "an unfinished import has written other rows from files of the same names, sizes and times. If it is "
        "another machine's, `touch` these files; if they have changed, abandon it"
    )
