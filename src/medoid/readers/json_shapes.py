"""The rows that one JSON value holds."""

from collections.abc import Iterable
from typing import Any

from medoid.errors import BadRequest
from medoid.readers.reader import column_names
from medoid.rows.columns import ID_NAMES
from medoid.rows.vector_columns import FAULT, VECTOR_WORD
from medoid.rows.vector_shapes import SPARK_FIELDS

Row = dict[str, Any]

BARE = "$value"  # the column of a list whose entries are no objects
UNEVEN = "$uneven"  # says which list was left out, which does no harm if only the IDs are wanted
WRAPS = "$wraps"  # names a list that may hold the IDs, in a file that is one object with its own
_DEEPEST = 8


def rows_in(value: Any, place: str, alone: bool, has_vectors: bool) -> Iterable[Row]:
    """`alone` says that the value is the whole file, and not one of its lines."""
    if not alone and type(value) is dict and FAULT not in value and not any(map(_is_nested, value.values())):
        return (value,)  # the usual line, for which the tests below would double the time
    if isinstance(value, list) and (not has_vectors or holds_rows(value, alone)):
        return (_row(each, f"an entry in {place}", has_vectors) for each in value)
    if not isinstance(value, dict):
        return [_row(value, place, has_vectors)]
    value.pop(FAULT, None)
    columns = _flattened(value, are_columns=True)
    if (count := _batch_size(columns, has_vectors)) is not None:
        return _from_columns(columns, count, has_vectors)
    row = _flattened(value)
    if not alone:
        return [row]
    if any(name.lower() in ID_NAMES for name in row):
        lists = [] if has_vectors else [name for name, each in columns.items() if _may_be_ids(each)]
        return [row | {WRAPS: lists[0]} if lists else row]
    return _from_document(value, row, has_vectors)


def holds_rows(value: list[Any], alone: bool = False) -> bool:
    """Whether a list is several rows, and not one vector, however bad."""
    if _is_vector(value):
        return False
    kinds = set(map(type, value)) - {type(None)}
    return not (value and kinds <= {int, float}) if alone else bool(kinds) and kinds <= {dict, list}


def _batch_size(columns: Row, has_vectors: bool) -> int | None:
    """How many rows an object holds, if it is a batch as Chroma returns it, with a list of IDs."""
    ids = [each for name, each in columns.items() if name.lower() in ID_NAMES and each is not None]
    lists = [each for each in ids if isinstance(each, list)]
    if not lists:
        return None
    count, others = len(lists[0]), [each for each in columns.values() if isinstance(each, list)]
    nests = [each for each in others if any(map(_is_vector, each))]
    if len(lists) < len(ids):  # it has an ID of its own
        says_batch = any(name.lower() == "ids" and each is lists[0] for name, each in columns.items())
        has_own_vector = any(_is_vector(each) for each in others if each is not lists[0])
        if says_batch and count and not (has_vectors or has_own_vector):
            raise BadRequest("an object has both an ID and a list of 'ids', so either may be meant; keep one")
        return count if has_vectors and (count > 1 or says_batch) and count in map(len, nests) else None
    is_row = has_vectors and not nests and any(_is_vector(each) and len(each) != count for each in others)
    return None if is_row else count


def _from_document(value: Row, flat: Row, has_vectors: bool) -> Iterable[Row]:
    """A file that is one object, with no ID of its own."""
    held = list(filter(_is_rows, value.values())) or list(filter(_is_rows, flat.values()))
    if len(held) == 1 and not any(map(_is_vector, value.values())):
        return (_row(each, "an entry of its list", has_vectors) for each in held[0])
    if not has_vectors:
        return [flat]
    if sum(map(_is_vector, value.values())) > max(1, len(value) / 2) and not all(
        map(VECTOR_WORD.search, value)
    ):
        return ({"id": name, "vector": each} for name, each in value.items())
    for each in flat.values():
        if isinstance(each, list) and len(each) > 1 and all(map(_is_vector, each)):
            return _from_columns(_flattened(value, are_columns=True), len(each), has_vectors)
    if "columns" in value or not any(_is_vector(each) or isinstance(each, str) for each in value.values()):
        raise BadRequest(
            "it is one object, and no row; write one object a line, as pandas does with orient='records'"
        )
    return [flat]


def _from_columns(columns: Row, count: int, has_vectors: bool) -> Iterable[Row]:
    """Each list has an entry for each row, and any other value holds for them all."""
    lists, shared = {}, Row()
    for name, each in columns.items():
        if not isinstance(each, list):
            shared |= {} if name.lower() in ID_NAMES else {name: each}
        elif _is_about_the_batch(name, each, columns, count) or (count and not each):
            continue
        elif len(each) != count:
            shared[UNEVEN] = f"it is one object of lists with {count:,} rows, but {name!r} has {len(each):,}"
            if has_vectors:
                raise BadRequest(shared[UNEVEN])
        else:
            lists[name] = each
    rows = zip(*lists.values(), strict=True)
    return (_flattened(dict(zip(lists, row, strict=True))) | shared for row in rows)


def _is_about_the_batch(name: str, values: list[Any], columns: Row, count: int) -> bool:
    """And no attribute of that name. Chroma lists the keys that it has filled."""
    if name == "included":
        return len(values) != count or all(isinstance(each, str) and each in columns for each in values)
    if name != "shape":
        return False
    nests = (each for each in columns.values() if isinstance(each, list) and each and _is_vector(each[0]))
    return len(values) != count or any(values == [count, len(each[0])] for each in nests)


def _row(value: Any, place: str, has_vectors: bool) -> Row:
    if isinstance(value, dict):
        value.pop(FAULT, None)
        return _flattened(value)
    if isinstance(value, list) and len(value) > 1 and any(map(_is_vector, value)):  # such as [ID, vector]
        return dict(zip(column_names(len(value)), value, strict=True))
    if isinstance(value, list) == has_vectors:
        return {"vector" if has_vectors else BARE: value}
    return {FAULT: f"{place} is not a JSON object"}


def _flattened(row: Row, prefix: str = "", are_columns: bool = False) -> Row:
    """The keys of nested objects, also of one that is alone in a list, as "metadata.lang"."""
    flat = {}
    for name, value in row.items():
        inner = value[0] if type(value) is list and len(value) == 1 and not are_columns else value
        if type(inner) is dict and len(inner) == 1 and next(iter(inner)).startswith("$"):
            (flat[prefix + name],) = inner.values()  # as MongoDB writes {"$oid": ...}
        elif type(inner) is dict and inner and prefix.count(".") < _DEEPEST and not _is_spark_vector(inner):
            flat |= _flattened(inner, f"{prefix}{name}.", are_columns)
        else:
            flat[prefix + name] = value
    return flat


def _is_spark_vector(value: Row) -> bool:
    return value.keys() == set(SPARK_FIELDS)


def _is_nested(value: Any) -> bool:
    return type(value) is dict or (type(value) is list and not (value and type(value[0]) is float))


def _may_be_ids(value: Any) -> bool:
    return isinstance(value, list) and bool(value) and float not in map(type, value)


def _is_rows(value: Any) -> bool:
    return isinstance(value, list) and bool(value) and isinstance(value[0], dict)


def _is_vector(value: Any) -> bool:
    return isinstance(value, list) and bool(value) and {type(value[0]), type(value[-1])} <= {int, float}
