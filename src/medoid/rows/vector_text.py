"""Vectors and their values as programs print them."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.rows.attributes import Column, decoded

NUMBER = r"(?i:[+-]?(?:(?:[0-9]+\.?[0-9]*|\.[0-9]+)(?:e[+-]?[0-9]+)?|nan|inf|infinity))"

# What Python prints around a vector or its values.
_WRAPPER = r"(?:array|tensor|DenseVector|np\.float[0-9]+)\(|,\s*(?:dtype|device|grad_fn)=.*$|\)"
_VECTOR_START = re.compile(
    rf"[\[{{]+\s*{NUMBER}[\s,\]}}]|\(\s*{NUMBER}\s*,"
    # One kind of gap throughout, since 1 200,5 is a price.
    rf"|{NUMBER}\s*([,;|])\s*{NUMBER}\s*\1\s*{NUMBER}|{NUMBER}\s+{NUMBER}\s+{NUMBER}"
)
_NOT_IN_A_VECTOR = re.compile(r"[^\s0-9eE+\-.,;|\[\](){}…]")


def is_number(cell: str) -> bool:
    return re.fullmatch(NUMBER, cell.strip().replace(",", ".")) is not None


def has_numbers(column: Column) -> bool:
    column = decoded(column)
    return column.type != pa.large_string() or any(map(is_number, column.drop_null().to_pylist()))


def are_vectors(cells: pa.Array) -> bool:
    """A caption may start like a vector, but most do not go on like one."""
    texts = [
        re.sub(_WRAPPER, "", text).strip() for text in cells.drop_null()[:20].to_pylist() if text.strip()
    ]
    plain = sum(not _NOT_IN_A_VECTOR.search(text) for text in texts)
    return any(map(_VECTOR_START.match, texts)) and 2 * plain >= len(texts)


def texts_at(by_row: dict[int, str], count: int) -> pa.Array:
    return pa.array(map(by_row.get, range(count)), pa.string()) if by_row else pa.nulls(count, pa.string())


def split_vectors(cells: pa.Array) -> pa.Array:
    """Cells such as "[1, 2]", "{1,2}" or NumPy's "[1. 2.]" as lists of text. An empty cell is null."""
    if pc.any(pc.match_substring(cells, "(")).as_py():
        cells = pc.replace_substring_regex(cells, _WRAPPER, "")
    bare = pc.ascii_trim(cells, "[](){} \t\r\n")
    bare = pc.if_else(pc.equal(bare, ""), None, bare)
    for gap in ",;|":
        if pc.any(pc.match_substring(bare, gap)).as_py():
            return pc.split_pattern(bare, gap)
    return pc.ascii_split_whitespace(bare)


def numbers(cells: pa.Array, decimal_comma: bool = False) -> tuple[np.ndarray, dict[int, str]]:
    """The cells as floats, and by position the text of those that are no number. Those become NaN."""
    if decimal_comma:
        cells = pc.replace_substring(cells, ",", ".")
    cells = pc.ascii_trim_whitespace(cells)
    try:
        return cells.cast(pa.float64()).to_numpy(zero_copy_only=False), {}
    except pa.ArrowInvalid:
        numeric = pc.match_substring_regex(cells, f"^{NUMBER}$")
    wrong = pc.indices_nonzero(pc.invert(numeric))
    values = pc.if_else(numeric, cells, None).cast(pa.float64()).to_numpy(zero_copy_only=False)
    return values, dict(zip(wrong.to_pylist(), cells.take(wrong).to_pylist(), strict=True))
