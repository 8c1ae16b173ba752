"""Hugging Face stores a class as a number, and the names of the classes in the table's metadata."""

import json
from collections.abc import Container, Iterator, Mapping
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.rows.attributes import Column

_NO_CLASS = -1  # as a test split has


def class_names(columns: pa.Schema) -> dict[str, list[str]]:
    """For each of these flattened columns that has them. The metadata may outlive a column, or its type."""
    try:
        found = dict(_labels(json.loads((columns.metadata or {})[b"huggingface"])["info"]["features"]))
    except (AttributeError, KeyError, TypeError, ValueError, RecursionError):
        return {}
    return {each.name: found[each.name] for each in columns if each.name in found and each.type == pa.int64()}


def _labels(features: Mapping[str, Any], prefix: str = "") -> Iterator[tuple[str, list[str]]]:
    for name, feature in features.items():
        if not isinstance(feature, dict):
            continue
        if "_type" not in feature:
            yield from _labels(feature, f"{prefix}{name}.")
        elif feature["_type"] == "ClassLabel":
            names = list(map(str, feature.get("names") or ()))
            if names != list(map(str, range(len(names)))):  # as it calls classes that were given no names
                yield prefix + name, names


def named_classes(name: str, numbers: Column, names: list[str]) -> Column:
    numbers = pc.if_else(pc.equal(numbers, _NO_CLASS), None, numbers)
    try:
        return pa.array(names, pa.large_string()).take(numbers)
    except pa.ArrowIndexError:
        raise BadRequest(
            f"column {name!r} has a number that is none of its {len(names):,} named classes; "
            f"read the numbers with --types {name}=int64, or cast the column to integers"
        ) from None


def with_class_names(table: pa.Table, metadata: Any, numbered: Container[str]) -> pa.Table:
    """The columns that are `numbered` stay so."""
    for name, names in class_names(table.schema.with_metadata(metadata or {})).items():
        if name not in numbered:
            table = table.set_column(
                table.column_names.index(name), name, named_classes(name, table[name], names)
            )
    return table
