"""Finding the snapshots and segments that hold some IDs."""

import asyncio
import contextlib
import math
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise

import numpy as np
import pyarrow as pa

from medoid.catalog.data import Collection, File, Head
from medoid.catalog.layout import Layout, Segment, Tablet
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.replicas.files import Replicas
from medoid.errors import Unavailable
from medoid.net.hedging import Hedges
from medoid.net.loops import all_of
from medoid.net.peers import Peers
from medoid.net.wire import M, R, Rpc
from medoid.protocol.annotations import NAMING, Naming
from medoid.protocol.fetching import ask_holders
from medoid.protocol.files import LIFETIMES, MADE_FROM, TRACE, FileRef, MadeFrom, Piece, Trace, Traces
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.placement import Span, arrange, partition_offsets
from medoid.rows.schema import HASH, ID

_AT_ONCE = 128
_SCANNED_AT_ONCE = 16  # each question may have a million IDs


@dataclass
class Findings:
    """What a purge must erase from one layout."""

    layout: Layout = field(default_factory=lambda: Layout(()))
    through: int = 0
    """The last epoch whose versions go."""
    traces: dict[int, Traces] = field(default_factory=dict)
    """By tablet."""
    files: dict[str, pa.Table] = field(default_factory=dict)
    """The segments that hold any of the rows, by name, each with the IDs that it could hold."""
    clean: set[str] = field(default_factory=set)
    """The other segments."""
    matched: list[int] = field(default_factory=list)
    """The places of the IDs that were found."""

    def changes(self) -> Counter[int]:
        changes = Counter[int]()
        for each in self.traces.values():
            changes.update(each.changes)
        return changes

    def to_rewrite(self, tablet: Tablet) -> list[Segment]:
        return [each for each in tablet.segments if each.file.name in self.files]


def by_tablet(layout: Layout, sorted_hashes: np.ndarray) -> dict[int, slice]:
    """Those of them that each tablet has, if any."""
    offsets = partition_offsets(sorted_hashes, layout.partitions)
    offsets = offsets[[0, *(tablet.span.stop for tablet in layout.tablets)]]
    return {at: slice(*ends) for at, ends in enumerate(pairwise(offsets.tolist())) if ends[1] > ends[0]}


def _to_search(layout: Layout, wanted: pa.Table, columns: Sequence[str] = ()) -> dict[int, slice]:
    everywhere = dict.fromkeys(range(len(layout.tablets)), slice(0, None))
    parts = everywhere if columns else by_tablet(layout, wanted[HASH].to_numpy())
    return {at: ids for at, ids in parts.items() if layout.tablets[at].segments}


def _at_once(columns: Sequence[str]) -> int:
    return _SCANNED_AT_ONCE if columns else _AT_ONCE


def live_at(changes: Mapping[int, int], epochs: Sequence[int]) -> list[int]:
    """The count at each of the epochs, given by how much each epoch changed it."""
    when = sorted(changes)
    live = np.cumsum([0, *(changes[epoch] for epoch in when)])
    return live[np.searchsorted(when, epochs, "right")].tolist()


class Search:
    def __init__(self, peers: Peers, replicas: Replicas, layouts: Layouts) -> None:
        self._peers = peers
        self._replicas = replicas
        self._layouts = layouts

    async def count_at(self, collection: Collection, ids: pa.Array, epochs: Sequence[int]) -> list[int]:
        """How many of the IDs are live at each snapshot's epoch, from one pass over their versions."""
        wanted, _ = await asyncio.to_thread(arrange, pa.table({ID: ids}), 1, collection.placement_key)
        head = await self._layouts.head(collection)
        layout = await self._layouts.load(collection.uid, head.record, collection.partitions)
        changes, parts = Counter[int](), _to_search(layout, wanted)
        questions = [(layout.tablets[index], wanted[ids]) for index, ids in parts.items()]
        for answer in await self._ask(questions, LIFETIMES, lambda files, _: files):
            changes.update(answer)
        return live_at(changes, epochs)

    async def made_from(self, collection: Collection, head: Head, prefix: str, names: list[str]) -> set[str]:
        """Those files from whose names live rows have their IDs."""
        layout = await self._layouts.load(collection.uid, head, collection.partitions)
        await self._replicas.know(each.file for each, _ in layout.stored())
        turns, hedges = asyncio.Semaphore(_AT_ONCE), Hedges(8)
        found: set[str] = set()

        async def look(tablet: Tablet) -> None:
            files = tuple(self._replicas.ref(each.file) for each in tablet.segments)
            async with turns:
                asked, what = MadeFrom(Piece(files, tablet.span), prefix, names), tablet.span.named
                found.update((await ask_holders(self._peers, files, MADE_FROM, asked, hedges, what))[0])

        await all_of(look(tablet) for tablet in layout.tablets if tablet.rows)
        return found

    async def trace(
        self, layout: Layout, wanted: pa.Table, through: int, clean: set[str], columns: Sequence[str] = ()
    ) -> Findings:
        """Look for a purge's sorted IDs, as values if `columns` are given.

        The files in `clean` are known to lack them, and more are added.
        """
        found = Findings(layout, through)
        segments = [each for each, _ in layout.stored()]
        await self._replicas.know(each.file for each in segments)
        parts = {
            index: ids
            for index, ids in (_to_search(layout, wanted, columns) if segments else {}).items()
            if not clean.issuperset(each.file.name for each in layout.tablets[index].segments)
        }
        # A file from before a split also has the rows of partitions that no longer list it.
        shared = [each for each in segments if each.shared and each.file.name not in clean]
        questions = [(layout.tablets[index], wanted[ids]) for index, ids in parts.items()]
        questions += [(Tablet(Span(), (), segments=(each,)), wanted) for each in shared]
        answers = await self._ask(
            questions, TRACE, partial(Trace, through, columns=list(columns)), _at_once(columns)
        )
        found.traces = dict(zip(parts, answers, strict=False))
        starts = [ids.start for ids in parts.values()] + [0] * len(shared)
        for (_, ids), start, answer in zip(questions, starts, answers, strict=True):
            found.files |= dict.fromkeys(answer.files, ids)
            found.matched += [start + place for place in answer.ids]
        found.clean = {each.file.name for each in segments}.difference(found.files)
        clean |= found.clean
        return found

    async def changes_in_reach(
        self, layout: Layout, wanted: pa.Table, through: int, columns: Sequence[str] = ()
    ) -> Counter[int]:
        """The `changes` of a trace, in the tablets that can be searched just now."""
        changes, turns = Counter[int](), asyncio.Semaphore(_at_once(columns))

        async def add(tablet: Tablet, ids: pa.Table) -> None:
            async with turns:
                with contextlib.suppress(Unavailable):
                    (answer,) = await self._ask(
                        [(tablet, ids)], TRACE, partial(Trace, through, columns=list(columns))
                    )
                    changes.update(answer.changes)

        parts = _to_search(layout, wanted, columns)
        await all_of(add(layout.tablets[at], wanted[ids]) for at, ids in parts.items())
        return changes

    async def files_naming(
        self, files: list[File], columns: list[str], ids: pa.Table, most: float = math.inf
    ) -> set[str]:
        """Those with a version that has one of `ids` in those columns, by name: all, or at least `most`."""
        await self._replicas.know(files)
        turns, hedges, bulk = asyncio.Semaphore(_SCANNED_AT_ONCE), Hedges(8), [encode_table(ids)]
        found = set[str]()

        async def look(file: File) -> None:
            async with turns:
                if len(found) < most:
                    asked, what = Naming(self._replicas.ref(file), columns, 1), f"file {file.name}"
                    _, reply = await ask_holders(
                        self._peers, [asked.segment], NAMING, asked, hedges, what, bulk
                    )
                    found.update([file.name] * len(decode_table(reply)))

        await all_of(map(look, files))
        return found

    async def is_naming(self, layout: Layout, columns: list[str], ids: pa.Table) -> bool:
        return bool(await self.files_naming([each.file for each, _ in layout.stored()], columns, ids, 1))

    async def _ask(
        self,
        questions: Sequence[tuple[Tablet, pa.Table]],
        rpc: Rpc[M, R],
        message: Callable[[list[FileRef], Span], M],
        at_once: int = _AT_ONCE,
    ) -> list[R]:
        """For each question, send `message(its segments, its span)` and its IDs to a holder."""
        turns, hedges = asyncio.Semaphore(at_once), Hedges(8)

        async def ask(tablet: Tablet, ids: pa.Table) -> R:
            files = [self._replicas.ref(each.file) for each in tablet.segments]
            async with turns:
                bulk, what = [encode_table(ids)], f"file {files[0].name}"
                return (
                    await ask_holders(
                        self._peers, files, rpc, message(files, tablet.span), hedges, what, bulk
                    )
                )[0]

        return await all_of(ask(*question) for question in questions)
