"""Where a table keeps its vectors: in a column of lists, in one of text, or in a numbered run of columns."""

import re
import string
from collections import defaultdict
from collections.abc import Mapping

import numpy as np
import pyarrow as pa

from medoid.client.readers import cells
from medoid.client.readers.reader import FAULT
from medoid.errors import BadRequest
from medoid.rows.attributes import Column, attribute_type, decoded
from medoid.rows.batches import choose_vectors, is_frame_index
from medoid.rows.schema import VECTOR, from_matrix, to_matrix
from medoid.rows.vector_shapes import VECTOR_WORD, Likeness, likeness, odd_end, unwrapped
from medoid.rows.vectors import check_dim

ADD_A_HEADER = "give it a header that names the columns, such as id,e0,e1,..."

_NUMBERED = re.compile(r"\W*(.*?)[\W_]*([0-9]{1,6})\W*")


class VectorColumns:
    def __init__(self, sample: Mapping[str, Column], named: str | None, decimal_comma: bool = False) -> None:
        self._decimal_comma = decimal_comma
        ranks, runs = _candidates(sample)
        if named is not None and named not in sample and (run := f"{_prefix(named)}*") in runs:
            named = run
        self.name = choose_vectors(ranks, named)
        self.columns = [name for _, name in runs[self.name]] if self.name in runs else [self.name]
        self.in_text = attribute_type(sample[self.columns[0]].type) == "string"
        if self.name in runs:
            _check_run(self.name, runs[self.name], sample)
            if self.name == "*" and named is None and len(sample[self.columns[0]]):
                self._check_ends(pa.table({name: sample[name] for name in self.columns}))
            self.name = f"{self.columns[0]} ... {self.columns[-1]}"
        elif self.in_text:
            texts = cells.split_vectors(decoded(_whole(sample[self.name]))).values
            if len(texts) and not cells.has_numbers(texts):
                raise BadRequest(
                    f"column {self.name!r} holds text such as {texts[0].as_py()[:40]!r}, and no numbers; "
                    "base64 or hex must be decoded first"
                )

    def _check_ends(self, sample: pa.Table) -> None:
        """Bare numbers do not say which columns are the vector."""
        if end := odd_end(to_matrix(self.read(sample)[VECTOR])):
            raise BadRequest(
                f"its {end} column of numbers holds only integers, which may be IDs, labels or part of the "
                f"vector; {ADD_A_HEADER}, or take them all with --vector-column '*'"
            )

    def lists(self, table: pa.Table) -> pa.ChunkedArray:
        return pa.chunked_array([self.read(table)[VECTOR]])

    def read(self, table: pa.Table) -> dict[str, pa.Array]:
        """VECTOR, and a FAULT for each row with a value that is not a number."""
        parts = [decoded(_whole(table[name])) for name in self.columns]
        wrong: dict[int, str] = {}
        if len(parts) > 1:
            if all(part.type == parts[0].type != pa.large_string() for part in parts):
                values = pa.concat_arrays(parts).to_numpy(zero_copy_only=False)
            else:
                texts = pa.concat_arrays([part.cast(pa.large_string()) for part in parts])
                values, wrong = cells.numbers(texts, self._decimal_comma)
            rows = np.array(list(wrong), int) % len(table)
            vectors = from_matrix(np.ascontiguousarray(values.reshape(len(parts), -1).T))
        elif parts[0].type == pa.large_string():
            lists = cells.split_vectors(parts[0])
            values, wrong = cells.numbers(lists.values)
            rows = np.searchsorted(lists.offsets.to_numpy(), list(wrong), "right") - 1
            vectors = pa.ListArray.from_arrays(lists.offsets, values, mask=lists.is_null())
        else:
            return {VECTOR: unwrapped(parts[0])}
        if any(text in ("...", "…") for text in wrong.values()):
            raise BadRequest(
                "the vectors were cut short when they were printed, as NumPy does past 1,000 values: they "
                "hold '...', not a number. Save them again, with tolist() or as Parquet"
            )
        faults = {
            row: f"the vector holds {text[:40]!r}, not a number"
            for row, text in zip(rows.tolist(), wrong.values(), strict=True)
        }
        return {VECTOR: vectors, FAULT: cells.texts_at(faults, len(table))}


def column_names(count: int) -> list[str]:
    """For columns that have none. Numbers would make them look like the values of a vector."""
    return [f"column_{string.ascii_lowercase[n % 26] * (n // 26 + 1)}" for n in range(count)]


def spare_vectors(sample: Mapping[str, Column]) -> str | None:
    """In a table that is to serve as metadata, a column that looks like vectors of its own."""
    ranks, runs = _candidates(sample)
    return next(
        (
            name
            for name, like in ranks.items()
            if like in (Likeness.CERTAIN, Likeness.POSSIBLE)
            and (VECTOR_WORD.search(name) or len(runs.get(name, ())) > 4)
        ),
        None,
    )


def _candidates(
    sample: Mapping[str, Column],
) -> tuple[dict[str, Likeness | None], dict[str, list[tuple[int, str]]]]:
    """Each column's likeness, where a run such as e0, e1, e2 counts as one named "e*"; and those runs."""
    ranks: dict[str, Likeness | None] = {}
    numbered = defaultdict(list)
    for name, column in sample.items():
        kind = attribute_type(column.type)
        if is_frame_index(name):  # under a title line, every column seems to have no name
            ranks[name] = None
            continue
        if kind == "string" and cells.are_vectors(texts := decoded(_whole(column))):
            lists = cells.split_vectors(texts)
            parsed = pa.ListArray.from_arrays(lists.offsets, cells.numbers(lists.values)[0])
            ranks[name] = likeness(name, parsed) or Likeness.POSSIBLE  # never CERTAIN, which is 0
            continue
        ranks[name] = likeness(name, column)
        match = _NUMBERED.fullmatch(name)
        if match and kind in ("int64", "float64", "string"):
            numbered[f"{match[1].lower()}*"].append((int(match[2]), name))
    runs = {
        prefix: sorted(run)
        for prefix, run in numbered.items()
        if len(run) > 1 and any(cells.has_numbers(sample[name]) for _, name in run[:8])
    }
    members = {name for run in runs.values() for _, name in run}
    ranks = {name: like for name, like in ranks.items() if name not in members}
    return ranks | dict.fromkeys(runs, Likeness.POSSIBLE), runs


def _check_run(name: str, run: list[tuple[int, str]], sample: Mapping[str, Column]) -> None:
    check_dim(len(run))
    for expected, (number, _) in enumerate(run, min(run[0][0], 1)):
        if number != expected:
            raise BadRequest(f"the vector's columns {name!r} have number {number} where {expected} should be")
    # pandas names repeated columns e, e.1, e.2
    for other, column in sample.items() if run[0][0] else ():
        if other and f"{_prefix(other)}*" == name and cells.has_numbers(column):
            raise BadRequest(
                f"column {other!r} may be part of the vector {name!r}; number it 0, or rename it"
            )


def _prefix(name: str) -> str:
    return re.sub(r"^\W+|[\W_]+$", "", name).lower()


def _whole(column: Column) -> pa.Array:
    if not isinstance(column, pa.ChunkedArray):
        return column
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
