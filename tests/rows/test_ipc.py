"""Tables as bytes."""

import numpy as np
import pyarrow as pa

from medoid.rows.ipc import encode_table
from medoid.rows.schema import from_matrix


def test_a_column_may_hold_over_two_billion_numbers(monkeypatch):
    monkeypatch.setattr(pa, "allocate_buffer", int)  # so that the zeros' pages are never touched
    monkeypatch.setattr(pa, "FixedSizeBufferWriter", lambda _: pa.MockOutputStream())
    vectors = np.zeros((2_800_000, 768), np.float16)
    assert encode_table(pa.table({"vector": from_matrix(vectors)})) > vectors.nbytes
