"""Python's values as Arrow columns. Each is kept as it was given, or the column is refused.

Left to itself, Arrow takes a type from some of the values and cuts the others to fit.
"""

import datetime
from collections import defaultdict
from collections.abc import Iterable, KeysView, Mapping, Set
from decimal import Decimal
from itertools import chain
from typing import Any

import numpy as np
import pyarrow as pa

from medoid.rows.attributes import Column
from medoid.rows.foreign import native

CONVERSION_ERRORS = (pa.ArrowException, OverflowError, TypeError, ValueError)

# The first that fits counts: a bool is an int, and so is NumPy's timedelta.
_FAMILIES: dict[str, Any] = {
    "booleans": bool | np.bool_,
    "durations": np.timedelta64,
    "integers": int | np.integer,
    "floats": float | np.floating,
    "decimals": Decimal,
    "text": str | bytes,
    "times": datetime.date,
    "NumPy's times": np.datetime64,
    "lists": list | tuple | set | np.ndarray,
    "objects": dict,
}
_MISSING = {"NoneType", "NAType", "NaTType", "MaskedConstant"}  # by name, since pandas is not imported


def column_of(values: Any) -> Column:
    """A list, an iterator, an array or a frame's column. Raises one of CONVERSION_ERRORS."""
    values = native(values)
    if isinstance(values, Column):
        return values
    check_ordered(type(values))
    is_pandas = hasattr(type(values), "isna")
    if (is_pandas or isinstance(values, np.ndarray)) and values.ndim != 1:
        raise ValueError(f"an array of shape {values.shape} is no column")
    if isinstance(values, np.ndarray):
        if values.dtype.kind not in "OSTU":  # Arrow would end text at its first NUL
            return _from_array(values)
        values = values.tolist()
    elif is_pandas and str(values.dtype) != "object":
        return pa.array(values)
    elif not is_pandas and hasattr(values, "__arrow_c_stream__"):
        return pa.chunked_array(values)
    elif hasattr(values, "__arrow_array__") or hasattr(values, "__arrow_c_array__"):
        return pa.array(values)
    elif not is_pandas and hasattr(values, "__array__"):
        return column_of(np.asarray(values))
    try:
        return _from_list(list(values), nan_is_missing=is_pandas)
    except RecursionError:
        raise ValueError("its values are nested too deeply") from None


def table_of(rows: Any) -> pa.Table:
    """A data frame, or whatever else Arrow takes for a table."""
    if not hasattr(type(rows), "isetitem"):
        return pa.table(rows)
    places = [place for place, dtype in enumerate(rows.dtypes) if str(dtype) == "object"]
    typed = rows.copy(deep=False)
    for place in places:
        typed.isetitem(place, np.zeros(len(rows), bool))
    table = pa.table(typed)
    for place in places:
        name = table.field(place).name
        try:
            table = table.set_column(place, name, [column_of(rows.iloc[:, place])])
        except CONVERSION_ERRORS as error:
            raise ValueError(f"column {name!r}: {error}") from None
    return table


def check_ordered(kind: type) -> None:
    """Values are paired with others by their places."""
    if issubclass(kind, str | bytes):
        raise TypeError(f"one {kind.__name__} is no list")
    if issubclass(kind, Mapping):
        raise TypeError("a dict may stand for its keys or for its values; give a list of either")
    if issubclass(kind, Set) and not issubclass(kind, KeysView):
        raise TypeError("a set has no order; give a list")


def _from_list(values: list[Any], nan_is_missing: bool = False) -> pa.Array:
    kinds = set(map(type, values)) - {type(None)}
    if any(hasattr(kind, "detach") for kind in kinds):  # tensors
        values = list(map(native, values))
        kinds = set(map(type, values)) - {type(None)}
    families = {_family(kind) for kind in kinds if kind.__name__ not in _MISSING}
    nan_is_missing |= not families <= {"integers", "floats"}
    if any(kind.__name__ in _MISSING for kind in kinds) or (nan_is_missing and "floats" in families):
        values = [None if _is_missing(value, nan_is_missing) else value for value in values]
        kinds = set(map(type, values)) - {type(None)}
        families = set(map(_family, kinds))
    if families == {"integers"}:
        return _integers(values, kinds)
    if families in ({"floats"}, {"integers", "floats"}):
        return _floats(values, kinds)
    if families in ({"decimals"}, {"integers", "decimals"}):
        exact = _each(lambda value: value if isinstance(value, Decimal) else Decimal(int(value)), values)
        return pa.array(exact, from_pandas=True)
    if len(families) > 1:
        raise TypeError(f"it mixes {' and '.join(sorted(families))}")
    if families == {"times"} and any(issubclass(kind, datetime.datetime) for kind in kinds):
        return pa.array(values if len(kinds) == 1 else _each(_with_time, values))
    if families == {"NumPy's times"}:
        return _numpy_times(values)
    if families == {"lists"}:
        return _lists(values, kinds)
    if families == {"objects"}:
        return _objects(values)
    return pa.array(values)


def _family(kind: type) -> str:
    return next((name for name, members in _FAMILIES.items() if issubclass(kind, members)), kind.__name__)


def _is_missing(value: Any, nan_is_missing: bool) -> bool:
    is_nan = nan_is_missing and isinstance(value, float | np.floating) and value != value
    return is_nan or type(value).__name__ in _MISSING


def _each(convert: Any, values: Iterable[Any]) -> list[Any]:
    return [None if value is None else convert(value) for value in values]


def _integers(values: list[Any], kinds: set[type]) -> pa.Array:
    values = values if len(kinds) == 1 else _each(int, values)
    try:
        return pa.array(values)
    except OverflowError:
        return pa.array(values, pa.uint64())


def _floats(values: list[Any], kinds: set[type]) -> pa.Array:
    """Narrow floats stay narrow if they can, since filters compare them as what they were."""
    if len(kinds) == 1:
        return pa.array(values)
    floats = {kind for kind in kinds if _family(kind) == "floats"}
    # With this type Arrow refuses an integer that it would round.
    wide = pa.array(_each(lambda one: float(one) if type(one) in floats else int(one), values), pa.float64())
    if floats <= {np.float16, np.float32}:
        narrow = wide.cast(pa.float32(), safe=False)
        if np.array_equal(np.asarray(narrow), np.asarray(wide), equal_nan=True):
            return narrow
    return wide


def _with_time(day: datetime.date) -> datetime.datetime:
    return day if isinstance(day, datetime.datetime) else datetime.datetime.combine(day, datetime.time())


def _from_array(values: np.ndarray) -> pa.Array:
    plain = values.dtype.newbyteorder("=")
    if plain.kind in "mM" and (unit := np.datetime_data(plain))[1] != 1:  # Arrow ignores the 7 of "7D"
        plain = np.dtype(f"{plain.kind}8[{unit[0]}]")
    return pa.array(values.astype(plain, copy=False))


def _numpy_times(values: list[Any]) -> pa.Array:
    """NumPy casts them all to the finest of their units, and wraps round any that it cannot hold."""
    places = defaultdict(list)
    for place, value in enumerate(values):
        if value is not None:
            places[value.dtype].append(place)
    for unit in "datetime64", "datetime64[us]":
        times = np.array(values, unit)
        given = ((times[own].astype(dtype), [values[at] for at in own]) for dtype, own in places.items())
        if all(np.array_equal(back, own, equal_nan=True) for back, own in given):
            return _from_array(times)
    raise ValueError("no one unit holds all its times exactly; give them as datetime64[us]")


def _lists(values: list[Any], kinds: set[type]) -> pa.Array:
    present = [value for value in values if value is not None]
    forms = {(row.dtype, row.ndim) for row in present} if kinds == {np.ndarray} else set()
    if len(forms) == 1 and present[0].ndim == 1:
        inner = column_of(np.concatenate(present))
    else:
        inner = _from_list(list(chain.from_iterable(present)))
    offsets = np.cumsum([0, *(0 if value is None else len(value) for value in values)])
    return pa.LargeListArray.from_arrays(offsets, _in_one(inner), mask=_are_none(values))


def _objects(values: list[Any]) -> pa.Array:
    names = list(dict.fromkeys(name for value in values if value for name in value))
    if not names or not all(isinstance(name, str) for name in names):
        return pa.array(values)
    fields = [_from_list([value.get(name) if value else None for value in values]) for name in names]
    return pa.StructArray.from_arrays(list(map(_in_one, fields)), names, mask=_are_none(values))


def _are_none(values: list[Any]) -> pa.Array:
    return pa.array([value is None for value in values], pa.bool_())


def _in_one(column: Column) -> pa.Array:
    """Arrow cuts text of over 2 GiB into chunks."""
    return column if isinstance(column, pa.Array) else column.cast(pa.large_string()).combine_chunks()
