"""No wave of merges asks a disk for more than it has."""

from types import SimpleNamespace

from medoid.catalog.data import File
from medoid.catalog.layout import Layout, Segment, Tablet
from medoid.coordinator.upkeep.disk_room import DiskRoom
from medoid.coordinator.upkeep.survey import Holdings
from medoid.protocol.files import Space
from medoid.rows.placement import Span

HOMES, MB = ("a", "b", "c"), 10**6


def tablets(count, megabytes, live=1.0):
    """Each of 20 partitions in four segments."""
    segments = (Segment(File("", megabytes * MB // 4, "", HOMES), 5000, 1),) * 4
    spans = (Span(20 * at, 20 * at + 20, 20 * count) for at in range(count))
    return [Tablet(span, (int(1000 * live),) * 20, None, HOMES, segments, changed=5) for span in spans]


def room(tablets, free, epochs=(), written=(), box="", seals_wait=False):
    """The last of the homes has `free` megabytes."""
    survey = SimpleNamespace(
        nodes={name: SimpleNamespace(box=box or name) for name in HOMES},
        holdings={name: Holdings(space=Space(0, MB * (free if name == "c" else MB))) for name in HOMES},
    )
    return DiskRoom(survey, Layout(tuple(tablets)), epochs, written, seals_wait)


def merges(tablets, *arguments, **named):
    disks = room(tablets, *arguments, **named)
    return sum(disks.take_for_merge(each, range(4)) for each in tablets)


def cuts(tablets, *arguments, **named):
    return sum(map(room(tablets, *arguments, **named).take_for_cut, tablets))


def test_a_tablet_is_cut_only_if_all_its_parts_fit_beside_those_of_earlier_cuts():
    large = tablets(3, 5000)
    assert [cuts(large, free) for free in (6500, 11_000, 21_000)] == [0, 1, 3]
    assert not room([*large[0].cut([10, 10]), *large[1:]], 11_000).take_for_cut(large[1])


def test_old_versions_need_room_too_if_a_snapshot_may_keep_them():
    replaced = tablets(3, 5000, live=0.5)
    assert cuts(replaced, 3000) == cuts(replaced, 3000, epochs=[5]) == 1
    assert not cuts(replaced, 3000, epochs=[4])
    assert not merges(replaced, 3000, epochs=[4])


def test_a_wave_leaves_room_for_writes_and_counts_what_the_last_one_wrote():
    usual = tablets(60, 250)
    assert merges(usual, 7100) == 4
    assert merges(usual, 7100, written=[(HOMES, 1000 * MB)]) == 2
    assert not merges(usual, 5400)
    assert merges(usual, 18_100, box="one disk for all") == 2


def test_merges_that_free_room_go_on_when_a_disk_is_full():
    assert merges(tablets(60, 250, live=0.5), 0) == 1
    assert merges(tablets(60, 5000, live=0), 0) == 60
    assert merges(tablets(20, 1), 0) == 20


def test_only_merges_that_free_room_take_it_from_a_waiting_seal():
    assert not merges(tablets(20, 1), 0, seals_wait=True)
    assert merges(tablets(20, 1, live=0.5), 0, seals_wait=True) == 20
    assert merges(tablets(20, 1), 100, seals_wait=True) == 20
