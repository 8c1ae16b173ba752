"""Whether the homes' disks have room for a merge, whose inputs stay there until long after it."""

from collections import Counter
from collections.abc import Iterable, Sequence

from medoid.catalog.layout import Layout, Tablet
from medoid.coordinator.data.tablets import USUAL_SIZE
from medoid.coordinator.data.tiers import can_wait, frees_little
from medoid.coordinator.steward.survey import Survey

_Disk = tuple[str, int]
"""A box and a device."""

_LEFT_FREE = 1 / 3  # of a disk's rows. With under a quarter, their team's quota would refuse its writes
_DRAFTS = 2  # times its output, while a merge is made in pieces
_UNSEEN = _DRAFTS * USUAL_SIZE  # bytes that a disk is taken to have until it has said
_OF_RESERVE = 64 << 20


class DiskRoom:
    """For one wave of one collection. What backups and the grace keep shows in the disks' own counts."""

    def __init__(
        self,
        survey: Survey,
        layout: Layout,
        epochs: Sequence[int],
        written: Iterable[tuple[Sequence[str], int]],
        seals_wait: bool = False,
    ) -> None:
        """`epochs` are the snapshots', sorted. `written` has the holders and sizes of unsurveyed files."""
        self._epochs, self._seals_wait = epochs, seals_wait
        self._disks: dict[str, _Disk] = {}
        self._free: dict[_Disk, int] = {}
        for name, held in survey.holdings.items():
            if held.space:
                disk = self._disks[name] = survey.nodes[name].box, held.space.device
                self._free[disk] = held.space.free
        self._stored, self._promised, self._taken = Counter[_Disk](), Counter[_Disk](), Counter[_Disk]()
        for tablet in layout.tablets:
            self._stored.update(self._on(tablet.homes, tablet.size))
            if _is_cut(tablet):
                self._promised.update(self._on(tablet.homes, self._left_of(tablet)))
        for holders, size in written:
            self._taken.update(self._on(holders, size))

    def take_for_cut(self, tablet: Tablet) -> bool:
        """Its files go only when the last part has its own, so there must be room for all of them."""
        wanted, tidies = self._on(tablet.homes, self._left_of(tablet)), _tidies(tablet)
        if fits := all(self._fits(disk, self._promised[disk] + wanted[disk], tidies) for disk in wanted):
            self._promised.update(wanted)
        return fits

    def take_for_merge(self, tablet: Tablet, run: range) -> bool:
        size = sum(tablet.segments[at].own_size for at in run)
        size = size if run.start else min(size, self._left_of(tablet))
        wanted, tidies = self._on(tablet.homes, _DRAFTS * size), _tidies(tablet, run)
        gives_way = self._seals_wait and frees_little(tablet)  # acknowledged writes need the room more

        def may_use_reserve(disk: _Disk) -> bool:
            """Only a merge can free a full disk. So small ones go on, or one of the usual size."""
            is_alone = not self._taken[disk] and size <= 2 * USUAL_SIZE
            is_small = self._taken[disk] + wanted[disk] <= _OF_RESERVE
            return not (gives_way or can_wait(tablet, run)) and (is_alone or is_small)

        if fits := all(
            self._fits(disk, wanted[disk], tidies or gives_way) or may_use_reserve(disk) for disk in wanted
        ):
            self._taken.update(wanted)
        return fits

    def _fits(self, disk: _Disk, size: int, tidies: bool) -> bool:
        left = self._free.get(disk, _UNSEEN) - self._taken[disk] - size
        return left >= tidies * _LEFT_FREE * self._stored[disk]

    def _left_of(self, tablet: Tablet) -> int:
        """About its bytes after a pruning. An earlier snapshot may keep every old version."""
        written = sum((each.versions - each.tombstones) * each.share for each in tablet.segments)
        if written <= tablet.rows or (self._epochs and self._epochs[0] < tablet.changed):
            return tablet.size
        return int(tablet.size * tablet.rows / written)

    def _on(self, nodes: Sequence[str], size: int) -> Counter[_Disk]:
        sizes = Counter[_Disk]()
        for name in nodes:
            sizes[self._disks.get(name, (name, 0))] += size
        return sizes


def _is_cut(tablet: Tablet) -> bool:
    return any(segment.shared and not segment.is_tail for segment in tablet.segments)


def _tidies(tablet: Tablet, run: range | None = None) -> bool:
    return not _is_cut(tablet) and can_wait(tablet, run or range(len(tablet.segments)))
