"""Deals the tests to the workers of `pytest -n N`, longest first.

A worker takes one *hand* of tests at a time. Tests that share a fixture of their file, such as its cluster,
stay together and in order, but a file that would take long is cut into several hands. So no test may need
what another has left behind, unless the file is marked `in_order`.

`make durations` records how long the slower tests take. Any other test is judged by its fixtures.
"""

import collections
import json
import os
from pathlib import Path

import pytest

from tests.simulator.plugin import is_simulated

_DURATIONS = Path(__file__).with_name("durations.json")
_GUESSES = {"survive": 150, "start_cluster": 20, "start_shared_cluster": 1}  # seconds, by fixture
_QUICK = 0.2
_WORTH_RECORDING = 2
_LONGEST_HAND = 60
_FILLERS = 2


def deal(tests, seconds, shares_with, longest):
    """Lists of tests, longest first. `shares_with` names a test's company, or is None if it needs none."""
    hands, open_hands = [], {}
    for test in tests:
        hand = open_hands.get(company := shares_with(test))
        if company is None or hand is None or sum(map(seconds, hand)) + seconds(test) > longest(test):
            hands.append(hand := [])
            open_hands[company] = hand
        hand.append(test)
    hands.sort(key=lambda hand: -sum(map(seconds, hand)))

    # xdist gives a worker its next hand when two tests are left of the last one. If those took long, that
    # hand would wait for them while other workers idled. So each hand ends with two quick tests.
    quick = [hand for hand in hands if shares_with(hand[0]) is None and seconds(hand[0]) <= _QUICK]
    for hand in hands:
        if sum(map(seconds, hand)) > _QUICK:
            for _ in range(min(_FILLERS, len(quick))):
                hand.append(quick.pop().pop())
    return [hand for hand in hands if hand]


def pytest_addoption(parser):
    parser.addoption("--record-durations", action="store_true", help=f"rewrite {_DURATIONS.name}")


def pytest_configure(config):
    config.addinivalue_line("markers", "in_order: the file's tests run on one worker, one after the other")
    if hasattr(config, "workerinput"):
        os.setsid()  # Linux shares the cores out by session: all workers would get as much as one cluster
    elif config.getoption("record_durations"):
        config.pluginmanager.register(_Recorder())


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if not hasattr(config, "workerinput"):
        return
    recorded = json.loads(_DURATIONS.read_text())

    def seconds(item):
        if is_simulated(item):
            return recorded.get(item.nodeid, _WORTH_RECORDING)
        guess = max((_GUESSES.get(name, _QUICK) for name in item.fixturenames), default=_QUICK)
        return recorded.get(item.nodeid, guess)

    def longest(item):
        return float("inf") if item.get_closest_marker("in_order") else _LONGEST_HAND

    hands = deal(items, seconds, _shares_with, longest)
    for number, hand in enumerate(hands):
        for item in hand:
            item.add_marker(pytest.mark.xdist_group(f"hand{number}"))
    items[:] = [item for hand in hands for item in hand]


def _shares_with(item):
    if is_simulated(item):
        return None
    scopes = {each.scope for found in item._fixtureinfo.name2fixturedefs.values() for each in found}
    return item.path if scopes & {"module", "class"} or item.get_closest_marker("in_order") else None


class _Recorder:
    def __init__(self):
        self._seconds = collections.Counter()

    def pytest_runtest_logreport(self, report):
        self._seconds[report.nodeid] += report.duration

    def pytest_sessionfinish(self):
        slow = {test: round(each) for test, each in self._seconds.items() if each >= _WORTH_RECORDING}
        _DURATIONS.write_text(json.dumps(slow, indent=0, sort_keys=True) + "\n")
