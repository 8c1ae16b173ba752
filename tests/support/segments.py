"""Two small segments with every kind of column, in files with tiny pages."""

import numpy as np
import pyarrow as pa
import pytest

from medoid.rows.placement import Span, arrange
from medoid.rows.schema import ID, VECTOR, Schema, from_matrix
from medoid.storage import pages, segment, writes

SCHEMA = Schema(dim=8, id_type="string", attributes={"text": "string", "flag": "bool", "rare": "int64"})
SPAN = Span.of(3, 7)


@pytest.fixture(autouse=True)
def small_pages(monkeypatch):
    monkeypatch.setattr(pages, "PAGE", 64)
    monkeypatch.setattr(pages, "READ_WHOLE", 0)
    monkeypatch.setattr("medoid.storage.disk.READ_WHOLE", 0)


def batch(numbers, deletes=False):
    random, numbers = np.random.default_rng(len(numbers)), np.array(numbers)
    columns = {ID: pa.array(map(str, numbers), pa.large_string())}
    if not deletes:
        columns |= {
            VECTOR: from_matrix(random.normal(size=(len(numbers), 8)).astype(np.float32)),
            "text": pa.array(
                ["é" * (each % 50) for each in numbers], pa.large_string(), mask=numbers % 9 == 0
            ),
            "flag": pa.array(numbers % 3 == 0),
            "rare": pa.array(numbers, mask=numbers % 5 > 0),
        }
    return arrange(pa.table(columns), 1)[0]


@pytest.fixture
def segments():
    """The second has tombstones, and so sparse vectors."""
    first = writes.apply(writes.label([(batch(range(400)), 1, 0)]), [], 1).versions
    later = [(batch(range(300, 500)), 2, 0), (batch(range(60), deletes=True), 3, 0)]
    return [
        segment.as_stored(each)
        for each in (first, writes.apply(writes.label(later), [first.full], 2).versions)
    ]
