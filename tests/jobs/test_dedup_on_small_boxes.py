"""A dedup that fits on a box in regions is not planned in one region that does not."""

from unittest.mock import Mock

import numpy as np
import pytest

import medoid
from medoid.jobs.dedup import borders, by_region
from medoid.protocol.memory import fits


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/dedup-one-region-refused.md")
def test_half_a_million_narrow_rows_need_no_more_than_a_gigabyte(monkeypatch):
    monkeypatch.setattr(by_region, "memory_for", memory_for := Mock(wraps=by_region.memory_for))
    medoid.dedup(np.random.default_rng(0).standard_normal((100, 64), np.float32), 0.35)
    job, rows = memory_for.call_args.args[0], 500_000
    memory = memory_for(job, rows, rows)
    assert fits(memory, 1 << 30) or not borders.may_do_without(job, rows, memory)
