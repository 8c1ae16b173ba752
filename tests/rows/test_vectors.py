import numpy as np
import pytest

from medoid.rows.schema import Schema, from_matrix
from medoid.rows.vectors import Fault, read_vectors


@pytest.mark.parametrize("kind", ["float16", "float32"])
@pytest.mark.parametrize("sign", [1, -1])
def test_only_numbers_past_the_largest_are_faults(kind, sign):
    for number, fault in (
        (np.finfo(kind).max, Fault.NONE),
        (np.inf, Fault.NOT_FINITE),
        (np.nan, Fault.NOT_FINITE),
    ):
        matrix = np.array([[1, -1], [-1, np.copysign(number, sign)]], kind)
        faults = read_vectors(from_matrix(matrix), Schema(dim=2, vector_type=kind))[1]
        assert faults.tolist() == [Fault.NONE, fault]
