"""A write leader, before a catalog that is a dictionary, and by a clock that leaps to the next timer."""

import asyncio
import random
import selectors
from types import SimpleNamespace

import numpy as np
import pytest

from medoid.catalog import etcd, records
from medoid.catalog.etcd import Entry, Outcome
from medoid.coordinator.data.writes import recent_writes
from medoid.coordinator.data.writes.recent_writes import RecentWrites
from medoid.coordinator.data.writes.write_leader import (
    UNSAID,
    WRITE_LEADERS,
    Commit,
    Mark,
    Term,
    Wait,
    WriteLeader,
)

pytestmark = pytest.mark.simulated


class Leaping(selectors.DefaultSelector):
    now = 0.0

    def select(self, timeout=None):
        assert timeout is not None, "everything waits for ever"
        self.now += timeout
        return []


def run(scene):
    loop = asyncio.SelectorEventLoop(clock := Leaping())
    loop.time = lambda: clock.now
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        return runner.run(scene)


def now():
    return asyncio.get_running_loop().time()


class Scene:
    def __init__(self, delay=lambda: 0.01, last_write=0):
        self.revision, self.delay, self.receipts, self.calls = 10, delay, {}, {}
        self.term = Entry(WRITE_LEADERS.prefix + "uid/", records.encode(Term("a", "")), 1, 1, 0)
        self.leader = WriteLeader(self, RecentWrites(), WRITE_LEADERS.decode(self.term), last_write)

    async def txn(self, when, then, otherwise):
        await asyncio.sleep(self.delay())
        self.revision = revision = self.revision + 1
        for key, _ in etcd.changes_in(then[:-1]):
            self.receipts[key] = revision
        await asyncio.sleep(self.delay())
        return Outcome(True, revision, [])

    async def get(self, key):
        return self.receipts.get(key)

    async def serve(self, name, ids, seen, **more):
        """As a coordinator does. False stands for 412."""
        mark = Mark(name, np.array(sorted(ids), np.uint64).tobytes(), seen, name, **more)
        while not (await self.leader.decide(Commit([mark], [], [etcd.put(name, b"")]))).is_committed:
            if any((await self.leader.decide(Wait(mark))).hindered):
                return False
        return True

    async def call(self, name, ids, transit, most_copies=100, **more):
        """As a client does, which gives up the moment that it has sent its last copy. Counts the copies."""
        call = self.calls[name] = SimpleNamespace(ids=set(ids), began=now())
        for copies in range(1, most_copies + 1):
            seen, call.last_sent = self.revision, now()
            await asyncio.sleep(transit())
            if await self.serve(name, ids, seen, **more):
                return copies
        return None

    async def keep_rewriting(self, one):
        while True:
            await self.call(f"rewrite {now()}", [one], lambda: 0.1)


@pytest.mark.parametrize("seed", range(20))
def test_no_write_lands_on_one_that_began_after_its_last_copy_was_sent(seed):
    dice = random.Random(seed)
    scene = Scene(lambda: dice.random() * dice.choice([0.01, 0.01, 0.1, 4]))

    async def client(number):
        for turn in range(20):
            await asyncio.sleep(dice.random())
            ids, most_copies = (
                dice.sample(range(12), dice.choice([0, *[1, 2, 3] * 5])),
                dice.choice([1, 2, 3, 100]),
            )
            transit = dice.choice([0.01, 0.01, 1, 20])
            copies = await scene.call(
                f"{number}/{turn}", ids, lambda most=transit: dice.random() * most, most_copies
            )
            assert copies or most_copies < 100

    async def all_clients():
        await asyncio.gather(*map(client, range(8)))

    run(all_clients())
    landed = [scene.calls[name] for name in scene.receipts]
    assert len(landed) > 40
    for at, later in enumerate(landed):
        for earlier in landed[:at]:
            if earlier.ids & later.ids or not (earlier.ids and later.ids):  # none stands for any
                assert earlier.began <= later.last_sent


@pytest.mark.parametrize(
    ("seconds", "known", "copies"),
    [
        (0.5, {}, 2),
        (55, {"size": 100_000, "upload": 55}, 2),
        (36, {"size": 3_600_000}, 3),  # a proxy has taken it in first
    ],
)
def test_a_write_lands_while_one_of_its_ids_is_rewritten_without_rest(seconds, known, copies):
    async def slow_write():
        scene = Scene()
        rival = asyncio.ensure_future(scene.keep_rewriting(1))
        return await scene.call("slow", range(1000), lambda: seconds, **known), rival.done()

    assert run(slow_write()) == (copies, False)


def test_a_turn_leaves_time_to_check_very_many_rows(monkeypatch):
    monkeypatch.setattr(recent_writes, "_SEARCHED_INLINE", 1 << 30)  # the clock would leap past a thread

    async def large_write():
        scene = Scene()
        rival = asyncio.ensure_future(scene.keep_rewriting(1))
        return await scene.call("large", range(900_000), lambda: 5), rival.done()

    assert run(large_write()) == (2, False)


def test_writers_of_one_id_share_their_turns():
    async def crowd():
        scene = Scene()
        copies = await asyncio.gather(*(scene.call(str(n), [0, n], lambda: 0.5) for n in range(1, 200)))
        return max(copies), now() < 2

    assert run(crowd()) == (2, True)


@pytest.mark.parametrize(("ids", "seconds"), [([2], 2), ([3], 0)])
def test_a_copy_that_was_given_up_only_delays_the_writes_of_its_ids(ids, seconds):
    async def next_write():
        scene = Scene()
        assert await scene.serve("later", [1], UNSAID) and not await scene.serve("late", [1, 2], 10)
        return await scene.call("next", ids, lambda: 0), round(now())

    assert run(next_write()) == (1, seconds)


@pytest.mark.parametrize(("seen", "lands"), [(4, False), (5, True)])
def test_an_earlier_term_may_have_written_any_id(seen, lands):
    assert run(Scene(last_write=5).serve("one", [1], seen)) == lands


def test_a_commit_without_an_answer_ends_the_term():
    def fail():
        raise etcd.Unreachable("no answer")

    scene = Scene(fail)
    with pytest.raises(etcd.Unreachable):
        run(scene.serve("in doubt", [1], 10))
    assert run(scene.leader.decide(Commit([], [], []))) is None


@pytest.mark.parametrize("seen", [UNSAID, 0])
def test_no_write_waits_behind_a_turn_that_waits_for_a_slow_upload(seen):
    scene = Scene(last_write=5)

    async def play():
        assert not await scene.serve("slow", [1], 0, upload=100)
        slow = asyncio.create_task(scene.call("slow", [1], lambda: 100, upload=100))
        turn = asyncio.create_task(scene.serve("turn", [], seen))
        await asyncio.sleep(1)
        assert await scene.call("new", [2], lambda: 0.1) == 1
        assert not await scene.serve("idle", [3], 0)
        assert await scene.call("idle", [3], lambda: 0.1) == 1
        assert now() < 2
        assert (await slow, await turn) == (1, seen == UNSAID)

    run(play())
    assert list(scene.receipts) == ["new", "idle", "slow", *["turn"] * (seen == UNSAID)]
