"""A batch is a delete because it says so, and not because it has no vectors."""

import numpy as np
import pyarrow as pa
import pytest

from medoid.errors import Error
from medoid.rows.checks import check_rows
from medoid.rows.placement import Span, arrange
from medoid.rows.schema import ID, VECTOR, Schema
from medoid.storage import writes
from medoid.storage.batch import kind_of, pack_batch, read_piece
from medoid.storage.container import Container
from medoid.storage.preparing import IdsToDelete, Shape, prepare
from medoid.storage.segment import DELETED
from tests.support.old_segments import old_batch

SCHEMA = Schema(dim=2, vector_type="float32", id_type="int64")
ROWS = pa.table({ID: [1, 2], VECTOR: [[0.0, 1.0], [1.0, 0.0]]}, metadata={"$kind": "delete"})
CHECKS = {"rows": lambda schema: check_rows(ROWS, schema), "delete": IdsToDelete(ROWS[ID])}


def piece_of(file):
    return Span().cut(read_piece(Container.over(file.data, file.digest).sections()))


@pytest.mark.parametrize("kind", CHECKS)
@pytest.mark.parametrize("stated", [False, True])
def test_a_batch_is_sealed_as_what_it_is_in_either_format(kind, stated):
    prepared, file = prepare(CHECKS[kind], Shape(SCHEMA, 1, 0, 0))
    assert prepared.kind == kind
    file = file if stated else old_batch(piece_of(file))
    assert kind_of(piece_of(file)) == kind
    (labelled,) = writes.label([(piece_of(file), 1, 0)])
    assert labelled.full[DELETED].to_pylist() == [kind == "delete"] * 2
    assert not labelled.full.schema.metadata


@pytest.mark.parametrize(("kind", "refusal"), [("rows", "no vector"), ("annotations", "does not know")])
def test_rows_with_no_vector_are_never_sealed_as_deletes(kind, refusal):
    rows, _ = arrange(pa.table({ID: [1, 2], "score": np.ones(2)}), 1)
    with pytest.raises(Error, match=refusal):
        writes.label([(piece_of(pack_batch(rows, kind)), 1, 0)])


def test_rows_with_no_vector_are_not_taken_in_as_deletes():
    with pytest.raises(Error, match="no vector"):
        prepare(lambda _: ROWS.select([ID]), Shape(SCHEMA, 1, 0, 0))
