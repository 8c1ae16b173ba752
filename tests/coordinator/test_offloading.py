"""Tasks leave their holders only where that ends the stage sooner."""

import itertools
from collections import Counter, defaultdict

import pytest
from msgspec.structs import asdict

from medoid.coordinator.jobs.driver import Driver
from medoid.coordinator.jobs.offloading import Share, Warmth
from medoid.coordinator.jobs.placement import Fleet, Placement
from medoid.coordinator.jobs.state import Attempt, World
from medoid.jobs.tasks import Stage, Task
from medoid.protocol.compute import ComputeInfo
from medoid.protocol.files import FileRef, PartitionRef, Piece
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.tasks import Done
from medoid.rows.placement import Span

SIZE = 300 << 20


def node(name, cache=None):
    plain = NodeInfo(name=name, machine=name, box=name, cores=8, url=name)
    return plain if cache is None else ComputeInfo(**asdict(plain), process="", cache=cache)


class Site:
    def __init__(self, storing, computing, partitions, idle=0, cache=16 << 30):
        nodes = [node(f"s{at}") for at in range(storing + idle)]
        self.nodes = {
            each.name: each for each in (*nodes, *(node(f"c{at}", cache) for at in range(computing)))
        }
        self.partitions = [
            PartitionRef(
                index=at,
                rows=1,
                size=SIZE,
                holders=tuple(f"s{(at + step) % storing}" for step in range(3)),
                epoch=0,
                schema=None,
                pieces=(Piece((FileRef(f"f{at}", SIZE, "", ()),), Span.of(at, partitions)),),
            )
            for at in range(partitions)
        ]
        self.warmth, self.down = Warmth(), set()

    def run(self, seconds, salt="", **options):
        """The node of each task of one stage."""
        tasks = [
            Task(index=it.index, partition=it.index, seconds=seconds, **options) for it in self.partitions
        ]
        placement = Placement(
            Fleet(self.nodes), lambda name: name not in self.down, lambda _: False, salt, len(tasks), {}
        )
        placement.even_out(
            tasks,
            lambda at: self.partitions[at].holders,
            lambda some: self.warmth.share(self.partitions[some.start : some.stop]),
        )
        chosen = [placement.choose(it, self.partitions[it.index].holders, (), (), False) for it in tasks]
        for its, partition in zip(chosen, self.partitions, strict=True):
            self.warmth.note(its, [partition])
        return [its.name for its in chosen]


def moved(names):
    return {at: name for at, name in enumerate(names) if name.startswith("c")}


@pytest.mark.parametrize(("storing", "computing"), [(4, 4), (100, 100), (20, 60), (60, 20)])
def test_all_boxes_soon_get_equal_parts_and_then_fetch_nothing(storing, computing):
    site = Site(storing, computing, 6 * (storing + computing))
    site.run(2), site.run(8)
    first, second = site.run(2, "a"), site.run(8, "b")
    assert set(Counter(first).values()) == {6}
    assert moved(first) == moved(second)


def test_another_coordinator_finds_most_rows_where_they_are():
    site = Site(50, 50, 600)
    site.run(2)
    warm, site.warmth = moved(site.run(8)), Warmth()
    del site.nodes["c7"]
    again = moved(site.run(3, "other"))
    assert len(again.items() & warm.items()) > 0.8 * len(again) > 150


def test_brief_or_filtered_tasks_move_only_to_their_rows():
    site = Site(4, 4, 48)
    assert not moved(site.run(0.2)) and not moved(site.run(2, filtered=True))
    warm = moved(site.run(20))
    assert len(warm) == 24 and moved(site.run(0.2)) == moved(site.run(2, filtered=True)) == warm
    assert not moved(site.run(0.001))


def test_a_small_cache_or_a_new_process_counts_as_cold():
    site = Site(4, 4, 48, cache=2 * SIZE)
    site.run(20)
    assert len(moved(site.run(0.2))) == 8
    site.nodes["c0"] = node("c0", 3 * SIZE)
    site.down = {"c1"}
    assert set(moved(site.run(0.2)).values()) == {"c2", "c3"}


def test_idle_storage_machines_take_only_long_tasks():
    site = Site(3, 0, 24, idle=3)
    assert len(set(site.run(0.2))) == 3
    assert set(Counter(site.run(20)).values()) == {4}
    assert len(set(Site(3, 0, 3, idle=3).run(20))) == 3


def test_tasks_that_state_no_time_stay_with_their_holders(monkeypatch):
    monkeypatch.setattr("medoid.coordinator.jobs.placement.LEAST_GAIN", 0)
    assert moved(Site(4, 4, 24).run(0)) == {}


def seconds_of_a_stage(site, planned, seconds_on):
    """Each box runs as many as it has cores, in turn."""
    tasks = tuple(Task(index=it.index, partition=it.index, seconds=planned) for it in site.partitions)
    stage, fleet = Stage(name="score", round=3, tasks=tasks), Fleet(site.nodes)
    world = World(
        lambda: fleet,
        lambda _: True,
        lambda at: site.partitions[at].holders,
        share=lambda _: Share(SIZE, None),
    )
    driver, left = Driver(lambda reports: None if reports else stage, world, ""), defaultdict(dict)
    for now in itertools.count():
        for each in driver.step(now):
            if isinstance(each, Attempt):
                left[each.node][each] = seconds_on(each.node.name)
            else:
                left[each.attempt.node].pop(each.attempt, None)
        if driver.finished:
            return now
        for its, own in left.items():
            for each in list(own)[: its.cores]:
                own[each] -= 1
                if not own[each]:
                    del own[each]
                    driver.ended(each, Done(report=b"", cpu_seconds=seconds_on(its.name)), now + 1)


def test_takers_that_end_early_relieve_the_holders_of_long_tasks():
    site = Site(10, 10, 1_600)
    seconds = seconds_of_a_stage(site, 20, lambda name: 30 if name.startswith("s") else 20)
    assert seconds < 300  # which the holders' half takes
