"""Whether the homes' disks have room for a merge, whose inputs stay there until long after it."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from itertools import chain, islice

from medoid.catalog.layout import Layout, Segment, Tablet
from medoid.coordinator.data.tablets import USUAL_SIZE
from medoid.coordinator.data.tiers import can_wait, frees_little
from medoid.coordinator.upkeep.survey import Survey
from medoid.protocol.copies import QUORUM

_Disk = tuple[str, int]
"""A box and a device."""

_LEFT_FREE = 1 / 3  # of a disk's rows. With under a quarter, their team's quota would refuse its writes
_DRAFTS = 2  # times its output, while a merge is made in pieces
_UNSEEN = _DRAFTS * USUAL_SIZE  # bytes that a disk is taken to have until it has said
_OF_RESERVE = 64 << 20
_MADE_WHOLE = 64 << 20  # bytes of a segment that a node is taken to rewrite without drafts
_LARGEST = 1 / 8  # of a disk's room, for a segment. The room that a quota leaves must do to rewrite it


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
        self._reserves: dict[_Disk, int] = {}
        self._with_reserve: dict[_Disk, int] = {}
        for name, held in survey.holdings.items():
            if held.space:
                disk = self._disks[name] = survey.nodes[name].box, held.space.device
                self._free[disk], self._reserves[disk] = held.space.free, held.space.reserve
                self._with_reserve[disk] = held.space.free + held.space.reserve - held.space.owed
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

    def largest(self, tablet: Tablet) -> float:
        """The bytes of a segment that could still be rewritten when its team is at its quota."""
        known = self._on(tablet.homes, 0).keys() & self._free.keys()
        own = (
            max(self._reserves[disk], _LARGEST * (self._free[disk] + self._stored[disk])) for disk in known
        )
        return min(own, default=math.inf)

    def is_too_large(self, tablet: Tablet, run: range) -> bool:
        """Whether smaller steps must take the place of a merge, even if no other is made."""
        size = self._output_of(tablet, run)
        if (run.start or frees_little(tablet)) and not _is_cut(tablet) and size > self.largest(tablet):
            return True
        if size > 2 * USUAL_SIZE:
            wanted = self._on(tablet.homes, _DRAFTS * size)
            return any(self._free.get(disk, _UNSEEN) < own for disk, own in wanted.items())
        return not self._has_takers(tablet, _DRAFTS * size, self._with_reserve, Counter())

    def take_for_thinning(self, tablet: Tablet, segment: Segment, size: int, is_alone: bool) -> bool:
        """It leaves as much free as it takes, unless no other step has room to give back."""
        size *= _DRAFTS if segment.own_size > _MADE_WHOLE else 1
        if fits := self._has_takers(tablet, 2 * size, self._free, self._taken) or (
            is_alone and self._has_takers(tablet, size, self._with_reserve, self._taken)
        ):
            self._taken.update(self._on(tablet.homes, size))
        return fits

    def take_for_merge(self, tablet: Tablet, run: range, gives_way: bool = False) -> bool:
        size = self._output_of(tablet, run)
        wanted, tidies = self._on(tablet.homes, _DRAFTS * size), _tidies(tablet, run)
        gives_way |= self._seals_wait and frees_little(tablet)  # acknowledged writes need the room more
        if not self._has_takers(tablet, _DRAFTS * size, self._with_reserve, self._taken):
            return False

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

    def _has_takers(
        self, tablet: Tablet, size: int, room: Mapping[_Disk, int], taken: Counter[_Disk]
    ) -> bool:
        """Whether two nodes have the room. A full home is passed over, and any spare may be the one."""
        wanted = self._on(tablet.homes, size)
        most = max((taken[disk] for disk in wanted), default=0)
        homes = (
            room.get(disk, _UNSEEN) - taken[disk] >= wanted[disk] for disk in map(self._disk, tablet.homes)
        )
        spares = (own - most >= size for disk, own in room.items() if disk not in wanted)
        return sum(islice(filter(None, chain(homes, spares)), QUORUM)) == QUORUM

    def _output_of(self, tablet: Tablet, run: range) -> int:
        size = sum(tablet.segments[at].own_size for at in run)
        return size if run.start else min(size, self._left_of(tablet))

    def _disk(self, node: str) -> _Disk:
        return self._disks.get(node, (node, 0))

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
            sizes[self._disk(name)] += size
        return sizes


def _is_cut(tablet: Tablet) -> bool:
    return any(segment.shared and not segment.is_tail for segment in tablet.segments)


def _tidies(tablet: Tablet, run: range | None = None) -> bool:
    return not _is_cut(tablet) and can_wait(tablet, run or range(len(tablet.segments)))
