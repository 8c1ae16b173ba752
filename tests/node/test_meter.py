"""Tasks that overlap in one process do not count each other's CPU time."""

import pytest

from medoid.node.tasks import meter


def test_each_second_is_charged_once_and_by_threads(monkeypatch):
    clock = [100.0]
    monkeypatch.setattr(meter.time, "process_time", lambda: clock[0])
    shared = meter.Meter()
    clock[0] += 50
    with shared.account() as first:
        clock[0] += 1
        shared.computes(first, 1)
        with shared.account() as second:
            clock[0] += 2
            shared.computes(second, 3)
            clock[0] += 8
        clock[0] += 4
    assert (first.seconds, second.seconds) == pytest.approx((1 + 2 + 2 + 4, 6), abs=1e-4)
