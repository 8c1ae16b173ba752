"""The pure decisions: homes for partitions, and tiers of segments."""

import math

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from medoid.catalog.data import File
from medoid.catalog.layout import Pruned, Segment, Tablet
from medoid.coordinator.data.tiers import to_fold, to_merge
from medoid.rows.placement import Span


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


@pytest.mark.parametrize("sizes", [[3000], [400_000, 300], [300, 20_000, 400_000, 600_000]])
def test_segments_that_no_seal_folds_stay_few_too(sizes):
    """As imports bring them, with no pause."""
    segments, written, sent = [], 0, 0
    for size in sizes * (2000 // len(sizes)):
        segments.append(segment(size))
        sent += size
        if run := to_merge(tablet(tuple(segments), len(segments)), [], quiet=False, importing=False):
            segments[run.start : run.stop] = [segment(sum(segments[at].file.size for at in run))]
            written += segments[run.start].file.size
        assert len(segments) <= 24
    assert written <= 1.5 * math.log2(2000) * sent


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
