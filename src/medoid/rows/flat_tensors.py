"""Ray and Daft store a tensor as a flat list, and its shape elsewhere. It is given its rows back here."""

import contextlib
import pickletools
import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.rows.attributes import Column
from medoid.rows.vectors import LIST_TYPES

_WITH_SHAPES = (b"ray.data.arrow_tensor", b"daft.super_extension")


def shaped(field: pa.Field, column: pa.ChunkedArray) -> Column | None:
    """As lists of vectors, if the field's metadata says that each row holds several."""
    tags = field.metadata or {}
    name, facts = tags.get(b"ARROW:extension:name", b""), tags.get(b"ARROW:extension:metadata", b"")
    if (
        isinstance(column.type, LIST_TYPES)
        and name.startswith(_WITH_SHAPES)
        and (width := _width(_shape_in(facts)))
    ):
        return pa.chunked_array(
            [_nested(chunk, width) for chunk in column.chunks or [column.combine_chunks()]]
        )
    return None


def shape_columns(name: str) -> tuple[str, str]:
    """Where the shapes of a column of lists may be: in the same struct, or named after it."""
    return re.sub(r"[^.]*$", "shape", name, count=1), f"{name}_shape"


def shaped_by(lists: pa.Array, shapes: pa.Array) -> pa.Array | None:
    """Likewise, if these are the shapes of just these lists, and some row holds several vectors."""
    pairs = zip(pc.list_value_length(lists).to_pylist(), shapes.to_pylist(), strict=False)
    stated = [(length, shape) for length, shape in pairs if length and shape and None not in shape]
    if any(np.prod(shape) != length for length, shape in stated):
        return None
    width = max((_width(shape) for _, shape in stated), default=0)
    return _nested(lists, int(width)) if width else None


def _shape_in(facts: bytes) -> list[int]:
    """Some releases of Ray pickle it. That is parsed, and never run."""
    if facts.startswith(b"\x80"):
        with contextlib.suppress(ValueError):
            steps = pickletools.genops(facts)
            return [value or 0 for code, value, _ in steps if code.name.startswith("BININT")]
    numbers = re.search(rb"\[([0-9, ]+)\]", facts)
    return list(map(int, re.findall(rb"[0-9]{1,9}", numbers[1]))) if numbers else []


def _width(shape: list[int]) -> int:
    """How long its vectors are, if it has several. Else 0."""
    axes = [length for length in shape if length > 1]
    return axes[-1] if len(axes) > 1 else 0


def _nested(lists: pa.Array, width: int) -> pa.Array:
    counts = pc.list_value_length(lists).fill_null(0).to_numpy() // width
    vectors = pa.FixedSizeListArray.from_arrays(lists.flatten()[: int(counts.sum()) * width], width)
    return pa.LargeListArray.from_arrays(np.cumsum([0, *counts]), vectors, mask=lists.is_null())
