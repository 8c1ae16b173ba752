"""Users' IDs as a collection's ID type. A conversion never changes what an ID says."""

import contextlib
from collections.abc import Iterable, Set
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.rows.attributes import Column, attribute_type, decoded, is_text
from medoid.rows.foreign import native
from medoid.rows.schema import ARROW_TYPES, IdType
from medoid.rows.values import CONVERSION_ERRORS, column_of

MAX_ID_BYTES = 4096
WHOLE_FLOAT = r"^(0|-?[1-9][0-9]{0,14})\.0+$"  # how pandas writes integers once one is missing


def as_id_column(ids: Column, as_text: bool = False) -> Column:
    """UUIDs and bytes as text. Wide integers as int64 if it holds them all, else as their digits."""
    ids = decoded(ids)
    if ids.type == pa.uint64() or (pa.types.is_decimal(ids.type) and not ids.type.scale):
        with contextlib.suppress(pa.ArrowInvalid):
            if not as_text:
                return ids.cast(pa.int64())
        return ids.cast(pa.large_string())
    if ids.type == pa.uuid():
        return pa.array([one and str(one) for one in ids.to_pylist()], pa.large_string())
    if pa.types.is_fixed_size_binary(ids.type):  # a digest
        return pa.array([one and one.hex() for one in ids.to_pylist()], pa.large_string())
    if ids.type in (pa.binary(), pa.large_binary(), pa.binary_view()):
        try:
            return ids.cast(pa.large_string())
        except pa.ArrowInvalid:
            raise BadRequest("the IDs are bytes that are not UTF-8 text; write them as hex digits") from None
    return ids


def id_type_of(arrow_type: pa.DataType) -> IdType:
    if pa.types.is_dictionary(arrow_type):
        arrow_type = arrow_type.value_type
    if is_text(arrow_type):
        return "string"
    if pa.types.is_integer(arrow_type) or arrow_type in (pa.float64(), pa.null()):
        return "int64"
    raise BadRequest(f"IDs must be integers or strings, not {arrow_type}")


def id_array(ids: Any) -> Column:
    """A list, a NumPy or Arrow array, or a data frame's column, as Arrow."""
    ids = native(ids)
    if isinstance(ids, Column):
        return ids
    if isinstance(ids, str | bytes) or not isinstance(ids, Iterable):
        raise BadRequest(f"IDs must be a list or an array, not one {type(ids).__name__}")
    try:
        return column_of(ids)
    except CONVERSION_ERRORS as error:
        raise BadRequest(f"IDs must be all 64-bit integers or all strings: {error}") from None


def cast_ids(ids: Any, id_type: IdType) -> pa.Array:
    """A list of IDs in the given type. One that cannot be an ID of that type is refused."""
    original = id_array(list(ids) if isinstance(ids, Set) else ids)
    refuse_mask(original)
    cast = usable_ids(original, id_type)
    if cast.null_count:
        row = pc.index(cast.is_null(), True).as_py()
        value = original[row].as_py()
        raise BadRequest(f"entry {row} of the IDs, {show_id(value)}: {id_fault(value, id_type)}")
    return cast.combine_chunks() if isinstance(cast, pa.ChunkedArray) else cast


def are_padded(ids: pa.Array) -> pa.Array:
    """Marks texts with a space at an end, which may be part of the ID or a slip."""
    if not is_text(ids.type):
        return pa.repeat(False, len(ids))
    trimmed = pc.utf8_trim_whitespace(ids)
    return pc.and_(pc.not_equal(trimmed, ids), pc.not_equal(trimmed, ""))


def refuse_mask(ids: Column) -> None:
    if _is_mask(ids):
        raise BadRequest("the list holds only 0 and 1, as a mask does; give the IDs, as np.flatnonzero does")


def _is_mask(ids: Column) -> bool:
    if len(ids) <= 4 or not attribute_type(ids.type):
        return pa.types.is_boolean(ids.type)
    return all(
        pc.all(
            pc.match_substring_regex(some.cast(pa.large_string()), r"(?i)^([01](\.0*)?|true|false)$")
        ).as_py()
        for some in (ids[:64], ids)
    )


def usable_ids(ids: Column, id_type: IdType) -> Column:
    """The IDs in the given type, with a null for each one that is unusable."""
    ids = as_id_column(ids)
    if id_type_of(ids.type) == "int64":
        return _whole_numbers(ids).cast(ARROW_TYPES[id_type])
    if id_type == "int64":
        return integers_in_text(pc.replace_substring_regex(ids, WHOLE_FLOAT, r"\1"))
    size = pc.binary_length(ids)
    return _only(ids, pc.and_(pc.greater(size, 0), pc.less_equal(size, MAX_ID_BYTES)))


def spelled_alike(ids: Column, id_type: IdType) -> pa.Array:
    """The distinct IDs of that type that are spelled as one of these is: "20.0" is not 20."""
    if id_type == "int64" and not pa.types.is_integer(ids.type):
        ids = integers_in_text(ids)
    return usable_ids(ids, id_type).drop_null().unique()


def integers_in_text(texts: Column) -> Column:
    """Each text that is exactly how an int64 prints, as that integer; else null. So "020" is not 20."""
    plain = _only(texts, pc.match_substring_regex(texts, r"^(0|-?[1-9][0-9]{0,18})$"))
    try:
        return plain.cast(pa.int64())
    except pa.ArrowInvalid:  # some have 19 digits and still overflow
        numbers = [None if text is None else int(text) for text in plain.to_pylist()]
        return pa.array([n if n is not None and -(2**63) <= n < 2**63 else None for n in numbers], pa.int64())


def id_fault(value: object, id_type: IdType) -> str:
    """Why `usable_ids` gave a null for this value."""
    if value is None or value == "":
        return "the ID is missing"
    if id_type == "string" and isinstance(value, str):
        return f"the ID is longer than {MAX_ID_BYTES:,} bytes"
    return "the ID is not a plain 64-bit integer" + (", as the others are" if isinstance(value, str) else "")


def show_id(value: object) -> str:
    text = repr(value)
    return text if len(text) <= 100 else text[:97] + "..."


def _whole_numbers(ids: Column) -> Column:
    if ids.type == pa.float64():  # pandas makes floats of integers once one is missing
        ids = _only(ids, pc.and_(pc.equal(ids, pc.floor(ids)), pc.less(pc.abs(ids), 2.0**53)))
    return ids.cast(pa.int64())


def _only(values: Column, keep: Column) -> Column:
    return values if pc.all(keep).as_py() else pc.if_else(keep, values, pa.scalar(None, values.type))
