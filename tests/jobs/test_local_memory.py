"""A job in process is refused, not killed, when the machine's memory runs out."""

from types import SimpleNamespace

import pytest

import medoid
from bench.corpus import Corpus
from medoid.errors import TooLarge
from medoid.jobs import local


def test_a_job_stops_with_the_cause_when_memory_runs_out(monkeypatch):
    free = iter([1 << 40] * 3)
    monkeypatch.setattr(
        local.psutil, "virtual_memory", lambda: SimpleNamespace(available=next(free, 1 << 20))
    )
    with pytest.raises(TooLarge, match="memory ran out in the stage 'leaf'"):
        medoid.select(Corpus(2000)[:], 10, partitions=4, threads=1)
