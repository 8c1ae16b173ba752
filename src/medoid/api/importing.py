"""What an import decides in the same way, whether its client or a coordinator is in charge."""

import hashlib
import re
from collections.abc import Mapping, Sequence
from typing import Any

from xxhash import xxh3_64_hexdigest

from medoid.api.collections import EVERY_FILE, MadeIds
from medoid.api.export import Stamp
from medoid.errors import HIDDEN, BadRequest, Conflict
from medoid.rows.placement import SPLIT_AT, default_partitions

PARTS_A_FEED = 1 << 20
"""Parts are numbered within each file, or run of files, since its count is not known before it is read."""
NOTHING_WRITTEN = "nothing was written"
NOT_WHOLE = "run the import again to complete it"
"""Ends the refusal to finish an import that lacks some of what was sent."""
CLAIMS_A_PAGE = 10_000
"""The files in one record of the catalog. Release 0.7.0 knows no second page."""
EMPTY_FILE = "empty"
"""In place of a digest of its content."""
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


def claim_digest(name: str) -> str:
    """Stands for a prefix or a file's name from which IDs were made."""
    return xxh3_64_hexdigest(name.encode())


def widened(made: MadeIds) -> MadeIds:
    """As release 0.7.0 states files that do not fit a page: by one digest, for every name."""
    if EVERY_FILE in made.files:
        return made
    files = {name: content for name, content in made.files.items() if content != EMPTY_FILE}
    whole = xxh3_64_hexdigest(ascii(files).encode())
    return MadeIds(prefix=made.prefix, files={EVERY_FILE: whole}, replace=made.replace)


def makes_ids_of_urls(paths: Sequence[str], options: Options) -> bool:
    """Then it must know how earlier imports have spelled the files' names."""
    return options.get("id_from_path") is not None and any(re.search("(?i)https?://", each) for each in paths)


def lacks_rows(counted: int, sent: int) -> Conflict:
    return Conflict(
        f"the cluster counts only {counted:,} of the {sent:,} rows that were sent, as after a restore of its "
        f"catalog or a loss: {NOT_WHOLE}"
    )


def no_order(
    loss: str, advice: str = "add --as-given to let the file that was written last win"
) -> BadRequest:
    return BadRequest(
        f"{loss} to others with the same IDs and other values, and a table's rows have no order. "
        f"Remove the repeats, or {advice}"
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


def is_same_source(one: str, other: str) -> bool:
    """Loading machines may keep different shares under one path, and URLs may hide what tells them apart."""
    is_same = one in (other, _by_nodes(other)) or other == _by_nodes(one)
    return is_same and bool(one) and HIDDEN not in one


def _by_nodes(source: str) -> str:
    """How the nodes would describe what a client has read."""
    return source.rpartition(" (on ")[0] + BY_THE_NODES


def restaged_note(import_id: str) -> str:
    return (
        f"a restore or a loss has taken the rows that import {import_id} had staged, so all are sent anew. "
        "After a restore that includes any which were deleted since its backup"
    )


def unfinished_note(import_id: str) -> str:
    return f"import {import_id} is unfinished: run it again to complete it, or abandon it"


def other_rows(import_id: str, part: int | None) -> Conflict:
    return Conflict(
        f"part {part} of import {import_id} was written with other rows, by another importer whose input has "
        "the same fingerprint; give this one its own, as `touch` on its files does"
    )


def other_files() -> Conflict:
    return Conflict(
        "an unfinished import has written other rows from files of the same names, sizes and times. If it is "
        "another machine's, `touch` these files; if they have changed, abandon it"
    )
