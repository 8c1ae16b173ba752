"""Triples, homes and levelled work, at sizes that no test cluster has."""

import asyncio
import itertools
import math
import random
from collections import Counter
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from bench.placement import copies_moved, fullest, nodes_of, on_machines
from medoid.coordinator.data.replicas.homes import Placement
from medoid.coordinator.data.replicas.levelling import level
from medoid.coordinator.data.replicas.targets import Chooser
from medoid.coordinator.members import Members
from medoid.protocol.files import Target
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.release import RELEASE


@settings(derandomize=True, deadline=None, max_examples=200)
@given(st.integers(1, 90), st.lists(st.integers(0, 17), max_size=40), st.integers(0, 40), st.integers(0, 4))
def test_homes_stay_on_triples_as_nodes_come_and_go(partitions, machines, kept, racks):
    nodes = [
        Target(f"n{number}", f"m{machine}", "", f"r{machine % racks}" if racks else "")
        for number, machine in enumerate([0, 1, 2, *machines])
    ]
    by_name, homes, triples = {node.name: node for node in nodes}, [()] * partitions, ()
    for now in (nodes[: 3 + kept], nodes, nodes[:3] + nodes[3 + kept :]):
        placement = Placement(now, triples)
        homes, triples = placement.deal(homes, "seed"), placement.triples
        assert all(len(held) == 3 and placement.has_triple(held) for held in homes)
        assert all(len(set(triple)) == 3 for triple in triples)
        assert all(len({by_name[name].rack for name in held}) >= min(racks, 3) for held in homes)
        assert Placement(now[::-1], triples).triples == triples and placement.deal(homes, "seed") == homes
        firsts = Counter(held[0] for held in placement.deal([()] * partitions, "new"))
        assert max(firsts.values()) - min(firsts[node.name] for node in now) <= 1


@pytest.fixture(scope="module", params=[0, 40], ids=["names", "racks"])
def large(request):
    nodes = nodes_of(list(range(800)), 8, request.param)
    placement = Placement(nodes)
    return nodes, placement, placement.deal([()] * 10_000, "large"), request.param


def test_few_outages_of_800_machines_take_a_triple(large):
    _, placement, homes, _ = large
    sets = set(map(frozenset, placement.triples))
    assert all(map(placement.has_triple, homes + placement.deal([()] * 77, "small")))
    assert len(sets) * math.comb(40, 3) / math.comb(800, 3) <= 0.1
    assert len(sets) * math.comb(8, 3) / math.comb(800, 3) <= 0.0006
    assert all(len({int(name[4:]) // 40 for name in each}) == 3 for each in sets)


def test_work_is_even_by_machine_and_stays_so_with_some_dead(large):
    _, _, homes, _ = large
    assert set(Counter(its[0] for its in on_machines(homes)).values()) == {12, 13}
    assert len(list(itertools.groupby(homes))) == 6400
    assert fullest(homes, set(random.Random(0).sample(range(800), 784))) <= 14


@pytest.mark.parametrize("count", [792, 808])
def test_machines_that_come_or_go_move_about_their_share(large, count):
    _, placement, homes, rack = large
    new = Placement(nodes_of(list(range(count)), 8, rack), placement.triples).deal(homes, "large")
    assert copies_moved(homes, new) <= 1.2 * 8 * 30_000 / 800
    assert len({machine for its in on_machines(new) for machine in its}) == count
    assert fullest(new, set(range(count))) == 13


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/rack-repair-at-full-size.md")
def test_the_copies_of_a_lost_rack_are_spread_over_the_other_machines():
    placement = Placement(nodes_of(list(range(496)), 2, 31))
    homes = placement.deal([()] * 10_000, "large")
    left = [machine for machine in range(496) if machine // 31 != 5]
    new = Placement(nodes_of(left, 2, 31), placement.triples).deal(homes, "large")
    held = Counter(machine for its in on_machines(new) for machine in its)
    assert max(held.values()) <= 1.15 * held.total() / len(left)


def test_the_random_homes_of_an_earlier_release_become_runs():
    nodes, draw = nodes_of(list(range(12)), 1, 0), random.Random(0)
    old = [tuple(node.name for node in draw.sample(nodes, 3)) for _ in range(240)]
    assert len(list(itertools.groupby(Placement(nodes).deal(old, "old")))) == 12


def test_other_files_take_a_triple_that_works_and_homes_keep_their_spares():
    peers = SimpleNamespace(is_up=lambda url: not url.startswith("host7-"), is_ailing=lambda _: False)
    members = Members(None, peers)
    members.least_release, members.nodes = (
        RELEASE,
        {
            name: NodeInfo(name=name, machine=machine, rack=rack, box="", cores=1, url=name)
            for name, machine, rack in ((n.name, n.machine, n.rack) for n in nodes_of(list(range(60)), 2, 10))
        },
    )
    chooser = Chooser(SimpleNamespace(members=members, peers=peers))
    placement = asyncio.run(chooser.placement())
    for key in map(str, range(300)):
        first = chooser.targets(key=key)[:3]
        assert placement.has_triple([each.name for each in first]) and all(peers.is_up(t.url) for t in first)
    homes = placement.deal([()] * 600, "seed")
    written_to = {frozenset(each.machine for each in chooser.targets(its)[:3]) for its in homes}
    assert len(written_to) <= 60 and not any("host7" in each for each in written_to)


@settings(derandomize=True, deadline=None, max_examples=200)
@given(st.lists(st.lists(st.integers(0, 5), max_size=3, unique=True), max_size=8))
def test_no_choice_of_holders_is_more_level(holders):
    chosen, able = level(holders, dict.fromkeys(range(5), 1)), [set(its) - {5} for its in holders]
    assert all(key in (its or {None}) for key, its in zip(chosen, able, strict=True))

    def most(choice):
        return max(Counter(key for key in choice if key is not None).values(), default=0)

    assert most(chosen) == min(map(most, itertools.product(*filter(None, able))))


@pytest.mark.parametrize("partitions", [1, 3])
def test_a_small_collection_moves_only_with_its_triples_when_a_larger_machine_joins(partitions):
    nodes = nodes_of(list(range(40)), 2, 0)
    before = Placement(nodes)
    after = Placement([*nodes, *nodes_of([40], 8, 0)], before.triples)
    old = {salt: before.deal([()] * partitions, salt) for salt in map(str, range(300))}
    staying = {salt: homes for salt, homes in old.items() if all(map(after.has_triple, homes))}
    assert len(staying) > 30
    assert all(after.deal(homes, salt) == homes for salt, homes in staying.items())
