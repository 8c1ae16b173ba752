"""The pure decisions: homes for partitions, and tiers of segments."""

import math
from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from medoid.catalog.data import File
from medoid.catalog.layout import Pruned, Segment, Tablet
from medoid.coordinator.data.homes import deal
from medoid.coordinator.data.tiers import to_fold, to_merge
from medoid.protocol.files import Target
from medoid.rows.placement import Span


def nodes_on(machines):
    return [Target(f"n{number}", f"m{machine}", "") for number, machine in enumerate(machines)]


MACHINES = st.lists(st.integers(0, 6), max_size=20).map(lambda more: nodes_on([0, 1, 2, *more]))


@settings(derandomize=True, deadline=None)
@given(st.integers(1, 60), MACHINES, st.integers(0, 20))
def test_homes_are_on_three_machines_and_first_choices_are_even(partitions, nodes, kept):
    homes = [()] * partitions
    for now in (nodes[: 3 + kept], nodes, nodes[:3] + nodes[3 + kept :]):
        homes, machine = deal(homes, now, "seed"), {node.name: node.machine for node in now}
        assert all(len({machine[name] for name in held}) == len(held) == 3 for held in homes)
        firsts = Counter(held[0] for held in homes)
        assert max(firsts.values()) - min(firsts[name] for name in machine) <= 1
        assert deal(homes, now, "seed") == homes


def test_a_thousand_nodes_share_evenly_and_a_lost_machine_moves_little():
    nodes = nodes_on(number % 125 for number in range(1000))
    homes = deal([()] * 1000, nodes, "seed")
    assert set(Counter(name for held in homes for name in held).values()) <= {2, 3, 4}
    assert len({held[0] for held in deal([()] * 125, nodes, "seed")}) == 125
    after = deal(homes, [node for node in nodes if node.machine != "m7"], "seed")
    assert sum(len(set(new) - set(old)) for old, new in zip(homes, after, strict=True)) <= 2 * 24


def tablet(segments, rows, **more):
    return Tablet(Span(), (rows,), segments=segments, **more)


def segment(size, versions=1):
    return Segment(File("", size, "", ()), versions, 0)


@settings(derandomize=True, deadline=None, max_examples=30)
@given(st.lists(st.sampled_from([300, 20_000, 400_000, 600_000, 4_000_000]), min_size=1, max_size=5))
def test_segments_stay_few_and_bytes_are_rewritten_few_times(sizes):
    segments, written, sent = [], 0, 0
    for size in sizes * (2000 // len(sizes)):
        kept = len(segments) - to_fold(segments, size)
        segments[kept:] = [segment(size + sum(s.file.size for s in segments[kept:]))]
        written, sent = written + segments[-1].file.size, sent + size
        if run := to_merge(tablet(tuple(segments), len(segments)), [], quiet=False, importing=False):
            segments[run.start : run.stop] = [segment(sum(segments[at].file.size for at in run))]
            written += segments[run.start].file.size
        assert len(segments) <= 20
    assert written <= 2000 * (32 << 10) + 1.5 * math.log2(2000) * sent


def test_a_pruning_leaves_alone_what_the_next_seal_will_fold():
    """The tombstones are small enough to be a seal's, and hide an eighth of the rows."""
    segments = segment(300 << 20, 100_000), segment(500_000, 13_000), segment(4000, 1)
    run = to_merge(tablet(segments, rows=87_001), [], quiet=False, importing=False)
    assert run == range(len(segments) - to_fold(segments, 4000)) == range(2)


def test_old_versions_are_pruned_again_only_when_their_snapshots_have_gone():
    partition = tablet((segment(10**6, 200),), rows=100)
    assert to_merge(partition, [1, 2], quiet=True, importing=False) == range(1)
    pruned = tablet(partition.segments, rows=100, pruned=Pruned(epoch=3, dead=100, snapshots=2))
    assert not to_merge(pruned, [1, 2, 3], quiet=True, importing=False)
    assert to_merge(pruned, [2, 3], quiet=True, importing=False) == range(1)
