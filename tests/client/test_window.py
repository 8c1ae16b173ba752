"""The importer's window, against a model of a cluster that takes so many parts a second."""

import heapq

import pytest

from medoid.client.window import Window

PART, MOST = 16 << 20, 48


def run(importers, rate, delay, seconds=200):
    """The parts a second in the second half, and the most ever unanswered. `delay` depends on the time."""
    windows, open_parts = [Window(MOST) for _ in range(importers)], [0] * importers
    answers, free_at, now, done, most = [], 0.0, 0.0, 0, 0
    while now < seconds:
        for number, window in enumerate(windows):
            while open_parts[number] < window.size:
                window.enter()
                open_parts[number] += 1
                free_at = max(free_at, now) + 1 / rate
                heapq.heappush(answers, (free_at + delay(now), now, number))
        most = max(most, len(answers))
        now, sent, number = heapq.heappop(answers)
        windows[number].answered(PART, now - sent)
        windows[number].leave()
        open_parts[number] -= 1
        done += now > seconds / 2
    return done / (seconds / 2), most


@pytest.mark.parametrize("importers", [1, 5, 25])
def test_importers_keep_the_cluster_busy_with_a_short_queue(importers):
    rate, most = run(importers, rate=35, delay=lambda _: 0.8)
    assert rate > 0.95 * 35
    assert most <= {1: MOST, 5: 192, 25: 7 * 35}[importers]  # 192 parts are 3 GiB; 7 seconds of work


@pytest.mark.parametrize("delay", [lambda _: 5, lambda now: 0.1 if now < 10 else 2], ids=["far", "slowed"])
def test_slow_answers_without_a_queue_do_not_keep_the_window_shut(delay):
    assert run(1, rate=5, delay=delay)[0] > 0.95 * 5
