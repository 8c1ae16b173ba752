"""The options that say how files are read."""

import re
import secrets
from collections.abc import Mapping, Sequence
from typing import Any, get_args

import msgspec

from medoid.errors import BadRequest
from medoid.rows.schema import AttributeType

_TYPES = get_args(AttributeType)


class ReadOptions(msgspec.Struct, frozen=True, kw_only=True):
    id_column: str | None = None
    vector_column: str | None = None
    metadata: str | Sequence[str] | None = None  # files or folders to pair with files of bare vectors
    id_from_path: str | None = None  # IDs are "PREFIX/file name/row"
    row_numbers: bool = False  # without an ID column, number the rows through all the files
    attributes: Sequence[str] | None = None  # the columns to keep; by default every scalar one
    skip_bad_rows: bool = False
    as_given: bool = False  # go on although rows may be missing, deleted, or known by other IDs
    is_share: bool = False  # other importers bring the other shards
    types: Mapping[str, AttributeType] = {}  # of columns, in place of those that their values suggest
    table_version: str | None = None  # by default the newest
    table_sign: str | None = None  # of the object that was given, which its path may no longer hold


def read_options(given: Mapping[str, Any], row_numbers: bool = False) -> ReadOptions:
    """From the options of an import, by the names that users know."""
    if (on_bad_row := given.get("on_bad_row", "refuse")) not in ("refuse", "skip"):
        raise BadRequest(f"on_bad_row is 'refuse' or 'skip', not {on_bad_row!r}")
    if given.get("partitions") is not None and given.get("expected_rows") is not None:
        raise BadRequest("--expected-rows only sets the number of partitions: give it or --partitions")
    same = "id_column", "vector_column", "metadata", "attributes", "id_from_path", "table_sign"
    return ReadOptions(
        **{name: given.get(name) for name in same},
        row_numbers=row_numbers,
        skip_bad_rows=on_bad_row == "skip",
        as_given=given.get("as_given", False),
        is_share=given.get("expected_rows") is not None,
        table_version=None if (version := given.get("table_version")) is None else str(version),
        types=_types(given.get("types") or {}),
    )


def one_off_name() -> str:
    """For a collection that has one import, and is dropped with the command that made it."""
    return f"files-once-{secrets.token_hex(8)}"


def import_options(given: Mapping[str, Any], collection: str) -> ReadOptions:
    """Rows are numbered only in a one-off collection. In any other, the next import would take their IDs."""
    return read_options(given, row_numbers=bool(re.fullmatch("files-once-[0-9a-f]{16}", collection)))


def _types(given: object) -> dict[str, AttributeType]:
    if not isinstance(given, Mapping):
        raise BadRequest("types must lead from names of columns to types, as {'version': 'string'} does")
    for name, kind in given.items():
        if not isinstance(name, str) or kind not in _TYPES:
            raise BadRequest(
                f"column {name!r} cannot have the type {kind!r}; the types are {', '.join(_TYPES)}"
            )
    return dict(given)
