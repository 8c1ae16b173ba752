"""With VNNI, AMD's cores take other loops than Intel's. Either can run both."""

import numpy as np
import pytest

from medoid.kernels import search
from medoid.kernels._native import KERNELS, _loops
from medoid.kernels.codes import Space
from medoid.kernels.exact import cover
from medoid.kernels.objectives import Cosine


@pytest.mark.skipif("vnni" not in KERNELS, reason="only VNNI has both")
def test_both_give_the_same_bytes(monkeypatch):
    monkeypatch.setenv("MEDOID_KERNEL", "vnni")
    vectors = np.random.default_rng(0).normal(size=(44_000, 256)) / np.sqrt(1 + np.arange(256) / 2)
    points, picks = np.split(vectors.astype(np.float16), [32_000])
    codes = Space.around(points, True).encode(points[:1000])

    def found(is_paired):
        before = _loops.pair_words(is_paired)
        try:
            result = cover(Cosine(), points, picks, None)
            return [result.sums, result.nearest, *search.nearest(codes[:700], codes[700:])]
        finally:
            _loops.pair_words(before)

    np.testing.assert_equal(found(True), found(False))
