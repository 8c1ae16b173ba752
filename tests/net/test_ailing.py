"""Telling a lossy peer from a slow moment, with stand-ins for the pings."""

import asyncio
import itertools
from types import SimpleNamespace

from medoid.net.ailing import Ailing


class Network:
    def __init__(self):
        self.delays = {}
        self.ailing = Ailing(self.ping, lambda url: [url[0] + "1", url[0] + "2"])
        for url in "a1", "b1", "c1":
            self.ailing.note(url, "put", 0.002)

    async def ping(self, url):
        return next(self.delays.get(url[0], itertools.repeat(0.001)))

    async def after_a_slow_call(self, url):
        self.ailing._not_before.clear()
        self.ailing.note(url, "put", 0.3)
        while self.ailing._examinations:
            await asyncio.sleep(0)
        return self.ailing._ailing


async def test_a_machine_that_loses_packets_is_ailing_until_it_loses_none():
    network = Network()
    assert not await network.after_a_slow_call("a1")
    network.delays["a"] = itertools.cycle([0.001, 0.001, 0.001, 0.21])
    assert await network.after_a_slow_call("a1") == {"a1", "a2"}
    del network.delays["a"]
    assert "a1" not in await network.after_a_slow_call("a1")


async def test_a_thousand_slow_calls_start_few_examinations(monkeypatch):
    clock = itertools.count(1, 0.01)
    monkeypatch.setattr("medoid.net.ailing.time", SimpleNamespace(monotonic=lambda: next(clock)))
    network = Network()
    for number in range(1000):
        network.ailing.suspect(f"d{number}")
        while network.ailing._examinations:
            await asyncio.sleep(0)
    assert 0 < len(network.ailing._not_before) < 300


async def test_none_is_ailing_when_all_are_slow_now_and_then():
    network = Network()
    network.delays = {
        "a": itertools.cycle([0.5, 0.001]),
        **dict.fromkeys("bc", itertools.cycle([0.001, 0.5])),
    }
    assert not await network.after_a_slow_call("a1")


async def test_none_is_ailing_when_all_are_slow():
    network = Network()
    network.delays = dict.fromkeys("abc", itertools.repeat(0.5))
    assert not await network.after_a_slow_call("a1")
