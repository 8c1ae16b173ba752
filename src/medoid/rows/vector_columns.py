"""Where a table keeps its vectors: in a column of lists, in one of text, or in a numbered run of columns.

Every format, Python and HTTP choose here, from a sample of the values.
"""

import re
from collections import defaultdict
from collections.abc import Mapping
from enum import IntEnum
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.rows import vector_text
from medoid.rows.attributes import Column, attribute_type, decoded
from medoid.rows.columns import existing, is_frame_index, listed
from medoid.rows.flat_tensors import shape_columns, shaped_by
from medoid.rows.schema import VECTOR, from_matrix, to_matrix
from medoid.rows.vector_shapes import all_whole, odd_end, token_length, unwrapped
from medoid.rows.vectors import check_dim, is_vector_type, usual_length

SAMPLE_ROWS = 256  # from which the column of vectors is chosen
FEW = 4  # so many numbers, beside more, are a place, a box or a colour
FAULT = "$fault"  # an optional text column: why no vector could be made of this row
ADD_A_HEADER = "give it a header that names the columns, such as id,e0,e1,..."
VECTOR_WORD = re.compile("(?i)emb|vec|feat")

_VECTOR_NAME = re.compile(r"(?i)(emb|embed|embedding|vec|vector|feat|feature)s?\*?$")
_NOT_VECTORS = re.compile(r"(?i)(^|[_.])(ids|tokens|mask|labels?|shape|size|b?box(es)?|logits)$")
# For a name that is reversed: from its start, matching would take cubic time.
_NUMBERED = re.compile(r"\W*+([0-9]{1,6}+)(.*)")


class NoVectors(BadRequest):
    """Nothing in a table or file clearly holds vectors."""


class OtherVectors(BadRequest):
    """The table lacks the column that was named, and has vectors in another."""


class _Rank(IntEnum):
    FLOATS = 0
    TEXT = 1  # of floats, such as "[0.5, 1]"
    POSSIBLE = 2  # integers, or numbered columns
    DOUBTFUL = 3  # read only when the user names the column
    UNREADABLE = 4  # text, bytes, or a vector for each token, which may yet be what the user means


class _Likeness(NamedTuple):
    rank: _Rank
    length: int = 0
    """Of the usual row; 0 if they hold only counts, as lists of tags do."""


class VectorColumns:
    def __init__(
        self,
        sample: Mapping[str, Column],
        named: str | None,
        decimal_comma: bool = False,
        length_is_known: bool = False,
    ) -> None:
        """A known length would show up bytes or token IDs, so then they need not be doubted."""
        self._decimal_comma = decimal_comma
        tensors = _tensors(sample)
        shapes = {each for name in tensors for each in shape_columns(name)}
        sample = {name: tensors.get(name, each) for name, each in sample.items() if name not in shapes}
        runs, is_named = _runs(sample), named is not None
        if named is not None and named not in sample and f"{_prefix(named)}*" in runs:
            named = f"{_prefix(named)}*"
        members = {name for run in runs.values() for _, name in run}
        others = {name: column for name, column in sample.items() if name not in members}
        if named is None and VECTOR in sample:
            named = VECTOR
        if named is None or named not in [*others, *runs]:
            likes = _likenesses(others, length_is_known)
            for name, run in runs.items():
                texts = pa.concat_arrays([_whole(sample[n]).cast(pa.large_string()) for _, n in run[:8]])
                are_counts = _are_counts(vector_text.numbers(texts, decimal_comma)[0])
                likes[name] = _Likeness(_Rank.POSSIBLE, 0 if are_counts else len(run))
            # If so, it must not be passed over.
            has_others = any(like.length > FEW and like.rank < _Rank.UNREADABLE for like in likes.values())
            named = named or _choose(likes, [*others, *runs])
            existing(named, [*others, *runs], OtherVectors if has_others else NoVectors)
        if named in tensors:
            unwrapped(tensors[named])  # refuses several vectors in a row
        self.name = named
        self.columns = [name for _, name in runs[self.name]] if self.name in runs else [self.name]
        self.in_text = attribute_type(sample[self.columns[0]].type) == "string"
        if self.name in runs:
            _check_run(self.name, runs[self.name], sample)
            if self.name == "*" and not is_named and len(sample[self.columns[0]]):
                self._check_ends(pa.table({name: sample[name] for name in self.columns}))
            self.name = f"{self.columns[0]} ... {self.columns[-1]}"
        elif self.in_text:
            texts = vector_text.split_vectors(decoded(_whole(sample[self.name]))).values
            if len(texts) and not vector_text.has_numbers(texts):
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
            if pa.large_string() not in (types := {part.type for part in parts}):
                if len(types) > 1 or pa.types.is_decimal(parts[0].type):  # NumPy would get Python's objects
                    parts = [part.cast(pa.float64(), safe=False) for part in parts]
                values = pa.concat_arrays(parts).to_numpy(zero_copy_only=False)
            else:
                texts = pa.concat_arrays([part.cast(pa.large_string()) for part in parts])
                values, wrong = vector_text.numbers(texts, self._decimal_comma)
            rows = np.array(list(wrong), int) % len(table)
            vectors = from_matrix(np.ascontiguousarray(values.reshape(len(parts), -1).T))
        elif parts[0].type == pa.large_string():
            lists = vector_text.split_vectors(parts[0])
            values, wrong = vector_text.numbers(lists.values)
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
        return {VECTOR: vectors, FAULT: vector_text.texts_at(faults, len(table))}


def _choose(likes: Mapping[str, _Likeness], names: list[str]) -> str:
    """The one of the best rank. Unless it is named like vectors, none may be as long, or be named so."""
    plausible = {name: like for name, like in likes.items() if like.rank <= _Rank.POSSIBLE}
    if any(like.length > FEW for like in plausible.values()):
        plausible = {name: like for name, like in plausible.items() if not 0 < like.length <= FEW}
    if tokens := [
        name for name, like in likes.items() if like.rank == _Rank.UNREADABLE and like.length > FEW
    ]:
        plausible = {n: like for n, like in plausible.items() if like.length > FEW or VECTOR_WORD.search(n)}
    best = min((like.rank for like in plausible.values()), default=None)
    choices = [name for name, like in plausible.items() if like.rank == best]
    if not any(map(VECTOR_WORD.search, choices)):
        length = max((likes[name].length for name in choices), default=0)
        for name, like in likes.items():
            # Of text and bytes only the name tells, and `embedding_model` is no rival to a long vector.
            word = VECTOR_WORD if like.rank <= _Rank.POSSIBLE or 0 < length <= FEW else _VECTOR_NAME
            if name not in choices and (
                word.search(name) or (name in plausible and like.length >= length > 0)
            ):
                choices.append(name)
    if len(choices) > 1:
        raise BadRequest(f"the vectors could be in {listed(choices)}; name one of these with --vector-column")
    if choices and likes[choices[0]].rank != _Rank.DOUBTFUL:
        return choices[0]
    if doubtful := [name for name, like in likes.items() if like.rank == _Rank.DOUBTFUL]:
        raise NoVectors(
            f"{listed(doubtful)} may hold token IDs, boxes, logits, bytes (uint8) or the pieces of a sparse "
            "vector, and is taken as dense vectors only if --vector-column names it"
        )
    if tokens:
        raise NoVectors(f"{listed(tokens)} has a vector for each token or patch; pool them into one")
    raise NoVectors(f"no column holds lists of numbers; the columns are {listed(names)}")


def _tensors(sample: Mapping[str, Column]) -> dict[str, pa.Array]:
    """The columns whose shapes lie beside them, and say that a row holds several vectors."""
    found = {}
    held = {name: each for name, each in sample.items() if attribute_type(each.type) in (None, "string")}
    for name, column in held.items():
        for other in (each for each in shape_columns(name) if each in held and each != name):
            lists, shapes = _as_lists(column), _as_lists(sample[other])
            if lists is not None and shapes is not None and (tensors := shaped_by(lists, shapes)) is not None:
                found[name] = tensors
    return found


def _likenesses(sample: Mapping[str, Column], length_is_known: bool) -> dict[str, _Likeness]:
    likes, lists = {}, {}
    for name, column in sample.items():
        kind = attribute_type(column.type)
        if is_frame_index(name) or kind not in (None, "string"):  # under a title, no column has a name
            continue
        if (vectors := _as_lists(column)) is None:
            likes[name] = _Likeness(_Rank.UNREADABLE, token_length(column))
            continue
        lists[name] = vectors
        values = pc.list_flatten(vectors).to_numpy(zero_copy_only=False)
        are_counts = _are_counts(values)
        are_floats = not all_whole(values) if kind else pa.types.is_floating(vectors.type.value_type)
        rank = _Rank.POSSIBLE if not are_floats else _Rank.TEXT if kind else _Rank.FLOATS
        are_codes = are_counts and values.max(initial=0) > 255 and not length_is_known
        if (values.dtype == np.uint8 and not length_is_known) or (
            not VECTOR_WORD.search(name) and (are_codes or _NOT_VECTORS.search(name))
        ):
            rank = _Rank.DOUBTFUL
        length = usual_length(pa.chunked_array([vectors])) or 0
        likes[name] = _Likeness(rank, 0 if are_counts and rank >= _Rank.POSSIBLE else length)
    return likes | dict.fromkeys(_sparse(lists, likes), _Likeness(_Rank.DOUBTFUL))


def _are_counts(values: np.ndarray) -> bool:
    return all_whole(values) and not (values < 0).any()


def _as_lists(column: Column) -> pa.Array | None:
    if attribute_type(column.type):
        if not vector_text.are_vectors(texts := decoded(_whole(column))):
            return None
        lists = vector_text.split_vectors(texts)
        return pa.ListArray.from_arrays(lists.offsets, vector_text.numbers(lists.values)[0])
    try:
        vectors = _whole(unwrapped(column))
    except BadRequest:
        return None
    return vectors if is_vector_type(vectors.type) else None


def _sparse(lists: Mapping[str, pa.Array], likes: Mapping[str, _Likeness]) -> set[str]:
    """Lists of distinct counts, and those with as many entries in every row, are indices and their values."""
    alike = defaultdict(list)
    for name, vectors in lists.items():
        if not _VECTOR_NAME.search(name):
            alike[tuple(pc.list_value_length(vectors).fill_null(0).to_pylist())].append(name)

    def are_indices(name: str) -> bool:
        rows = [] if likes[name].length else lists[name][:20].drop_null().to_pylist()
        return any(rows) and all(len(set(row)) == len(row) for row in rows)

    return {name for names in alike.values() if names[1:] and any(map(are_indices, names)) for name in names}


def _runs(sample: Mapping[str, Column]) -> dict[str, list[tuple[int, str]]]:
    """Columns such as e0, e1, e2 count as one named "e*"."""
    numbered = defaultdict(list)
    for name, column in sample.items():
        match, kind = _NUMBERED.fullmatch(name[::-1]), attribute_type(column.type)
        if not match or is_frame_index(name):
            continue
        if kind in ("int64", "float64") or (kind == "string" and not vector_text.are_vectors(column)):
            numbered[f"{_prefix(match[2][::-1])}*"].append((int(match[1][::-1]), name))
    return {
        prefix: sorted(run)
        for prefix, run in numbered.items()
        if len(run) > 1 and any(vector_text.has_numbers(sample[name]) for _, name in run[:8])
    }


def _check_run(name: str, run: list[tuple[int, str]], sample: Mapping[str, Column]) -> None:
    check_dim(len(run))
    for expected, (number, _) in enumerate(run, min(run[0][0], 1)):
        if number != expected:
            raise BadRequest(f"the vector's columns {name!r} have number {number} where {expected} should be")
    # pandas names repeated columns e, e.1, e.2
    for other, column in sample.items() if run[0][0] else ():
        if other and f"{_prefix(other)}*" == name and vector_text.has_numbers(column):
            raise BadRequest(
                f"column {other!r} may be part of the vector {name!r}; number it 0, or rename it"
            )


def _prefix(name: str) -> str:
    return re.sub(r"^\W+", "", re.sub(r"^[\W_]+", "", name[::-1])[::-1]).lower()


def _whole(column: Column) -> pa.Array:
    if not isinstance(column, pa.ChunkedArray):
        return column
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
