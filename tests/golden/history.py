"""The writes that made the stored folder, and the rows that they must have left. It never changes."""

from datetime import date, datetime, timedelta
from typing import NamedTuple

import pyarrow as pa

from medoid.rows.schema import ARROW_TYPES, from_matrix
from tests.golden.inputs import vectors

_EVERY_TYPE = {
    "flag": "bool",
    "count": "int64",
    "score": "float64",
    "label": "string",
    "day": "date",
    "moment": "timestamp",
}
COLLECTIONS = {
    "numbers": {"dim": 16, "id_type": "int64", "vector_type": "float32", "partitions": 2},
    "words": {"dim": 5, "id_type": "string", "vector_type": "float16", "partitions": 3, "placement_key": 7},
}
_ODD_IDS = {"numbers": [-(2**63), 2**63 - 1, -1], "words": ["naïve 猫 🙂", 'a,"b"/c', "007"]}


class Insert(NamedTuple):
    rows: range
    version: int
    attributes: tuple[str, ...] = tuple(_EVERY_TYPE)


class Delete(NamedTuple):
    rows: range


# A string is a snapshot. The writes after the last one are left unsealed, and their order matters.
STEPS = {
    "words": [
        Insert(range(200), 1, ("label", "count")),
        "first",
        Insert(range(100, 260), 2),
        "deleted",
        Insert(range(120, 260), 3),
        Delete(range(3, 260, 7)),
        "second",
        Delete(range(50, 60)),
        Insert(range(55, 70), 4),
    ],
    "numbers": [
        Insert(range(1200), 1),
        "first",
        Insert(range(1190, 1210), 2),
        Delete(range(5, 1200, 100)),
        "second",
        Insert(range(5, 8), 3),
        "third",
        Insert(range(1205, 1230), 4),
        Insert(range(1220, 1240), 5, ("flag",)),
        Delete(range(1200, 1240, 3)),
    ],
}
DELETED_SNAPSHOT = "deleted"


def ids(collection, rows):
    odd = _ODD_IDS[collection]
    return [odd[row] if row < len(odd) else row if collection == "numbers" else f"w{row}" for row in rows]


def _attributes(number):
    values = {
        "flag": number % 3 == 0,
        "count": (number - 500) * 2**50 + 1,
        "score": number / 7,
        "label": ("", "cat", "Ünï\ncode")[number % 3],
        "day": date(1969, 1, 1) + timedelta(days=number),
        "moment": datetime(2024, 2, 29) + timedelta(seconds=number, microseconds=number),
    }
    return {name: None if number % 11 == at else value for at, (name, value) in enumerate(values.items())}


def table(collection, step):
    shape = COLLECTIONS[collection]
    values = [_attributes(row + 1000 * step.version) for row in step.rows]
    matrix = vectors(step.version, len(step.rows), shape["dim"], shape["vector_type"])
    attributes = {
        name: pa.array([row[name] for row in values], ARROW_TYPES[_EVERY_TYPE[name]])
        for name in step.attributes
    }
    return pa.table({"id": ids(collection, step.rows), "vector": from_matrix(matrix), **attributes})


def by_id(rows):
    """Each ID's vector and those of its attributes that are not null."""
    return {
        row["id"]: {name: value for name, value in row.items() if value is not None}
        for row in rows.to_pylist()
    }


def expected_rows(collection):
    """For each snapshot that remains and, under None, after the last write."""
    live, states = {}, {}
    for step in STEPS[collection]:
        if isinstance(step, Insert):
            live = live | by_id(table(collection, step))
        elif isinstance(step, Delete):
            gone = set(ids(collection, step.rows))
            live = {key: row for key, row in live.items() if key not in gone}
        elif step != DELETED_SNAPSHOT:
            states[step] = live
    return states | {None: live}
