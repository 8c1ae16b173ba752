"""The columns of a user's table: their names, the one with the IDs, and those that are hidden in others."""

import json
import re
from collections import Counter
from collections.abc import Iterable, Sequence

import pyarrow as pa

from medoid.errors import BadRequest
from medoid.rows.flat_tensors import shaped
from medoid.rows.schema import ID
from medoid.rows.vector_shapes import is_spark_vector

ID_NAMES = {"id", "ids", "_id", "uid", "uuid", "_curator_dedup_id", "filenames"}
ID_WORD = re.compile(r"((?<![A-Za-z])(?i:id|key)|(?<=[a-z])(Id|ID|Key))[sS]?$")
PICKS = {"id", "gain", "represents"}
MATCHES = {"id", "nearest", "similarity"}
_OWN_COLUMNS = (
    {"id", "representative", "similarity"},
    MATCHES,
    PICKS,
)
MOST_NESTED = 64  # an object with more keys than this does not become attributes


class NoIdColumn(BadRequest):
    """The table lacks the column that was named for its IDs."""


class OtherIndex(BadRequest):
    """Its rows could be numbered, or have the labels of pandas' index."""


def find_id_column(names: Sequence[str], named: str | None) -> str | None:
    """The named column, else the only one with a usual name for IDs. None if there is no such column."""
    if named is not None:
        return existing(named, names, NoIdColumn)
    if is_result(names) and ID not in names:  # it may have an attribute "ID"
        return "id"
    for usual in ({ID}, {"id"}, ID_NAMES):
        choices = [name for name in names if name.lower() in usual]
        if len(choices) > 1:
            raise BadRequest(f"the IDs could be in {listed(choices)}; name the ID column (--id-column)")
        if choices:
            return choices[0]
    return None


def refuse_guess(column: str | None, names: Iterable[str], imported: Sequence[str] | None) -> None:
    """Of the column of IDs, if one of the other `names` is that from which earlier IDs were `imported`."""
    if column not in (None, ID, *(imported or ())):
        for name in sorted(set(names).intersection(imported or ())):
            raise BadRequest(
                f"the rows' IDs are from {name!r} so far, and {column!r} may be others; name the ID column "
                "(--id-column, or id_column in Python)"
            )


def is_result(names: Sequence[str]) -> bool:
    """Whether these are the columns of picks, assignments or verdicts that medoid wrote."""
    return any(own <= set(names) for own in _OWN_COLUMNS)


def is_frame_index(name: str) -> bool:
    """pandas saves an unnamed index as a column, which the user never made."""
    return re.fullmatch(r"__index_level_[0-9]+__|Unnamed: [0-9.]+|", name) is not None


def check_distinct(names: Sequence[str]) -> None:
    repeated = [name for name, count in Counter(names).items() if count > 1]
    if repeated:
        raise BadRequest(f"more than one column is named {listed(repeated)}")


def listed(names: Sequence[str], most: int = 20) -> str:
    """Names for a message."""
    shown = ", ".join(repr(name[:200]) for name in names[:most]) or "none"
    return shown if len(names) <= most else f"{shown} and {len(names) - most:,} more"


def existing(name: str, names: Sequence[str], refusal: type[BadRequest] = BadRequest) -> str:
    if name not in names:
        raise refusal(f"there is no column {name!r}; the columns are {listed(names)}")
    return name


def flattened(table: pa.Table) -> pa.Table:
    """A struct's fields as columns, named like "metadata.lang". Flat tensors get their shapes."""
    fields: list[pa.Field] = []
    columns: list[pa.ChunkedArray] = []
    for field, column in zip(table.schema, table.columns, strict=True):
        if (
            pa.types.is_struct(column.type)
            and column.type.num_fields <= MOST_NESTED
            and not is_spark_vector(column.type)
        ):
            inner = flattened(pa.table({field.name: column}).flatten())
            fields, columns = [*fields, *inner.schema], columns + inner.columns
        elif (tensors := shaped(field, column)) is not None:
            fields.append(pa.field(field.name, tensors.type))
            columns.append(tensors)
        else:
            fields.append(field)
            columns.append(column)
    return pa.Table.from_arrays(columns, schema=pa.schema(fields))


def has_lost_its_rows(schema: pa.Schema) -> bool:
    """A frame with no column but an index such as 1, 2, 3 is saved with no rows."""
    try:
        (index,) = json.loads((schema.metadata or {})[b"pandas"])["index_columns"]
        return not schema.names and bool(range(index["start"], index["stop"], index["step"]))
    except (KeyError, TypeError, ValueError, RecursionError):
        return False


def index_names(schema: pa.Schema) -> list[str]:
    """The columns in which pandas has saved a frame's index."""
    try:
        saved = json.loads((schema.metadata or {})[b"pandas"])["index_columns"]
        return [str(each["name"] if isinstance(each, dict) else each) for each in saved]
    except (KeyError, TypeError, ValueError, RecursionError):
        return []


def named_ranges(schema: pa.Schema, rows: int) -> dict[str, range]:
    """pandas stores an index such as 1, 2, 3 only in the metadata. It is a column like any other."""
    try:
        ranges = {
            index["name"] or "__index_level_0__": range(index["start"], index["stop"], index["step"])
            for index in json.loads((schema.metadata or {})[b"pandas"])["index_columns"]
            if isinstance(index, dict) and (index["name"] or (index["start"], index["step"]) != (0, 1))
        }
        # The metadata outlives a filter, and then pandas ignores it too.
        return {
            str(name): each for name, each in ranges.items() if len(each) == rows and name not in schema.names
        }
    except (KeyError, TypeError, ValueError, OverflowError, RecursionError):
        return {}
