"""The rows that one JSON value holds."""

from collections.abc import Container, Iterable, Set
from dataclasses import dataclass, field
from typing import Any

from medoid.errors import BadRequest
from medoid.readers.reader import column_names
from medoid.rows.columns import ID_NAMES, ID_WORD, listed
from medoid.rows.vector_columns import FAULT, VECTOR_WORD
from medoid.rows.vector_shapes import SPARK_FIELDS

Row = dict[str, Any]

BARE = "$value"  # the column of a list whose entries are no objects
_DEEPEST = 8
_SETTING_LENGTH = 256  # of a text that stands for all of a batch's rows


@dataclass
class Spare:
    """What a file's batches hold that is no row's own."""

    shared: Container[str] = ()
    """The keys whose values the user wants in every row of their batch."""
    settings: set[str] = field(default_factory=set)
    """The other keys with one value. It may be about one row, whose purge would leave it in the others."""
    others: Row = field(default_factory=dict)


def rows_in(value: Any, place: str, alone: bool, has_vectors: bool, spare: Spare) -> Iterable[Row]:
    """`alone` says that the value is the whole file. `spare` collects what is left out."""
    if not alone and type(value) is dict and FAULT not in value and not any(map(_is_nested, value.values())):
        return (value,)  # the usual line, for which the tests below would double the time
    if isinstance(value, list) and (not has_vectors or _holds_rows(value, alone)):
        return (_row(each, f"an entry in {place}", has_vectors) for each in value)
    if not isinstance(value, dict):
        return [_row(value, place, has_vectors)]
    value.pop(FAULT, None)
    if (ids := _batch_ids(_flattened(value, are_columns=True), has_vectors)) is not None:
        return _from_columns(value, ids, has_vectors, spare)
    row = _flattened(value)
    if not alone or any(name.lower() in ID_NAMES for name in row):
        return [row]
    return _from_document(value, row, has_vectors, spare)


def _holds_rows(value: list[Any], alone: bool) -> bool:
    """Whether a list is several rows, and not one vector, however bad."""
    if _is_vector(value):
        return False
    kinds = set(map(type, value)) - {type(None)}
    return not (value and kinds <= {int, float}) if alone else bool(kinds) and kinds <= {dict, list}


def _batch_ids(columns: Row, has_vectors: bool) -> list[Any] | None:
    """The list of IDs, if an object is a batch as Chroma returns it."""
    ids = [each for name, each in columns.items() if name.lower() in ID_NAMES and each is not None]
    lists = [each for each in ids if isinstance(each, list)]
    if not lists:
        return None
    first, others = lists[0], [each for each in columns.values() if isinstance(each, list)]
    nests = [len(each) for each in others if _is_nest(each)]
    lengths = {len(each) for each in others if _is_vector(each) and each is not first}
    if len(lists) == len(ids):
        return None if has_vectors and not nests and lengths - {len(first)} else first
    says_batch = any(name.lower() == "ids" and each is first for name, each in columns.items())
    if says_batch and first and not (has_vectors or lengths):
        raise BadRequest("an object has both an ID and a list of 'ids', so either may be meant; keep one")
    return first if has_vectors and (len(first) > 1 or says_batch) and len(first) in nests else None


def _from_document(value: Row, flat: Row, has_vectors: bool, spare: Spare) -> Iterable[Row]:
    """A file that is one object, with no ID of its own."""
    if not has_vectors:
        return _from_only_list(value, flat)
    lists = list(filter(_is_rows, value.values())) or list(filter(_is_rows, flat.values()))
    widest = max(map(_width, (each[0] for each in [*lists, *filter(_is_nest, flat.values())])), default=0)
    held = [each for each in lists if _width(each[0]) == widest]  # others may be classes, or the like
    if len(held) > 1 and widest:
        raise BadRequest("it holds several lists of rows; save each in a file of its own")
    if len(held) == 1 and len(held[0]) * widest >= max(
        map(len, filter(_is_vector, value.values())), default=0
    ):
        return (_row(each, "an entry of its list", has_vectors) for each in held[0])
    if sum(map(_is_vector, value.values())) > max(1, len(value) / 2) and not all(
        map(VECTOR_WORD.search, value)
    ):
        return ({"id": name, "vector": each} for name, each in value.items())
    for each in flat.values():
        if isinstance(each, list) and len(each) > 1 and all(map(_is_vector, each)):
            return _from_columns(value, [None] * len(each), has_vectors, spare)
    if "columns" in value or not any(_is_vector(each) or isinstance(each, str) for each in value.values()):
        raise BadRequest(
            "it is one object, and no row; write one object a line, as pandas does with orient='records'"
        )
    return [flat]


def _from_only_list(value: Row, flat: Row) -> Iterable[Row]:
    """With no vectors to go by, nothing tells the rows from their boxes or classes, which have IDs too."""
    for keys in value, flat:
        if lists := [name for name, each in keys.items() if _is_rows(each)]:
            for name, each in flat.items():
                if name not in lists and isinstance(each, list) and _may_be_ids(name, each):
                    lists.append(name)
            if len(lists) > 1:
                raise BadRequest(f"it holds several lists, {listed(lists)}; save each in a file of its own")
            return (_row(each, "an entry of its list", False) for each in keys[lists[0]])
    return [flat]


def _may_be_ids(name: str, values: list[Any]) -> bool:
    if _is_rows(values):
        return not ID_NAMES.isdisjoint(map(str.lower, values[0]))
    return "." not in name and bool(ID_WORD.search(name) or set(map(type, values)) == {int})


def _from_columns(batch: Row, ids: list[Any], has_vectors: bool, spare: Spare) -> Iterable[Row]:
    """A list with an entry for each row is a column. The rest is no row's."""
    lists, settings, keys = Row(), Row(), set(map(str, ids))
    columns = _flattened(batch, are_columns=True, ids=keys) if ids else {}
    for name, each in columns.items():
        if isinstance(each, list) and len(each) == len(ids) and each != spare.others.get(name):
            lists[name] = each
        elif name not in batch or isinstance(each, list | dict):
            key = name if isinstance(each, list) or name in batch else name.partition(".")[0] + ".*"
            spare.others |= {key: each} if each else {}
        elif name in spare.shared and name.lower() not in ID_NAMES:
            if len(str(each)) > _SETTING_LENGTH:
                raise BadRequest(f"{name!r} has over {_SETTING_LENGTH} characters, too many for every row")
            settings[name] = each
        elif each is not None:
            spare.settings.add(name)
    for name in (name for name, each in columns.items() if name not in lists and _is_nest(each)):
        has_others = ids[0] is not None and any(map(_is_nest, lists.values()))
        if has_vectors and (VECTOR_WORD.search(name) or not has_others):
            raise BadRequest(f"a batch has {len(ids):,} rows, but {name!r} has {len(columns[name]):,}")
    for name, each in lists.items():
        own = [str(one.get("id")) if type(one) is dict else None for one in each]
        if set(own) == keys and own != list(map(str, ids)):
            raise BadRequest(f"a batch has its IDs in one order, and in {name!r} in another; sort them alike")
    rows = zip(*lists.values(), strict=True)
    return (_flattened(dict(zip(lists, row, strict=True))) | settings for row in rows)


def _row(value: Any, place: str, has_vectors: bool) -> Row:
    if isinstance(value, dict):
        value.pop(FAULT, None)
        return _flattened(value)
    if _is_nest(value) and len(value) > 1:  # such as [ID, vector]
        return dict(zip(column_names(len(value)), value, strict=True))
    if isinstance(value, list) == has_vectors:
        return {"vector" if has_vectors else BARE: value}
    return {FAULT: f"{place} is not a JSON object"}


def _flattened(row: Row, prefix: str = "", are_columns: bool = False, ids: Set[str] = frozenset()) -> Row:
    """The keys of nested objects, as "metadata.lang". No ID is one."""
    flat = {}
    for name, value in row.items():
        inner = value[0] if type(value) is list and len(value) == 1 and not are_columns else value
        if type(value) is dict and len(value) == 1 and next(iter(value)).startswith("$"):
            (flat[prefix + name],) = value.values()  # as MongoDB writes {"$oid": ...}
        elif _has_fields(inner) and prefix.count(".") < _DEEPEST and ids.isdisjoint(inner):
            fields = _flattened(inner, f"{prefix}{name}.", are_columns, ids)
            # A service's reply has its vector in a list of one object. The other fields stay lists, which are
            # no attributes, since another row may have several such objects.
            flat |= (
                fields
                if inner is value
                else {k: v if type(v) in (list, dict) else [] for k, v in fields.items()}
            )
        else:
            flat[prefix + name] = value
    return flat


def _has_fields(value: Any) -> bool:
    return type(value) is dict and bool(value) and value.keys() != set(SPARK_FIELDS)


def _is_nested(value: Any) -> bool:
    return type(value) is dict or (type(value) is list and not (value and type(value[0]) is float))


def _width(entry: Any) -> int:
    """The length of its longest vector."""
    values = _flattened(entry).values() if isinstance(entry, dict) else [entry]
    return max(map(len, filter(_is_vector, values)), default=0)


def _is_nest(value: Any) -> bool:
    return isinstance(value, list) and any(map(_is_vector, value))


def _is_rows(value: Any) -> bool:
    return isinstance(value, list) and bool(value) and isinstance(value[0], dict)


def _is_vector(value: Any) -> bool:
    return isinstance(value, list) and bool(value) and {type(value[0]), type(value[-1])} <= {int, float}
