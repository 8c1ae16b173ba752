"""The kinds of CPU whose loops this machine can run."""

import contextlib
import os
from unittest import mock

from medoid.kernels._native import KERNELS, _loops

LEVELS = (*KERNELS[:-1], *["vnni-paired"] * ("vnni" in KERNELS))
"""With VNNI, AMD's cores take their words in pairs, and Intel's do not. Either can run both."""


@contextlib.contextmanager
def at_level(level):
    kernel, _, paired = level.partition("-")
    before = _loops.pair_words(bool(paired))
    try:
        with mock.patch.dict(os.environ, MEDOID_KERNEL=kernel):
            yield
    finally:
        _loops.pair_words(before)
