"""Tables as bytes."""

import gc
import weakref

import numpy as np
import pyarrow as pa

from medoid.rows.ipc import encode_parts, encode_table
from medoid.rows.schema import from_matrix


def test_a_column_may_hold_over_two_billion_numbers(monkeypatch):
    monkeypatch.setattr(pa, "allocate_buffer", int)  # so that the zeros' pages are never touched
    monkeypatch.setattr(pa, "FixedSizeBufferWriter", lambda _: pa.MockOutputStream())
    vectors = np.zeros((2_800_000, 768), np.float16)
    assert encode_table(pa.table({"vector": from_matrix(vectors)})) > vectors.nbytes


def test_a_table_is_freed_with_its_parts_and_needs_no_collector():
    is_held = weakref.ref(values := np.arange(1000))
    gc.disable()
    try:
        parts = encode_parts(pa.table({"id": values}))
        del values
        assert is_held() is not None
        del parts
        assert is_held() is None
    finally:
        gc.enable()
