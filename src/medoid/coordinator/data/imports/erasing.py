"""Erasing a purge's rows from a stage. Its bar keeps them out of later parts, so that is done only once."""

import asyncio
import contextlib
from collections.abc import Sequence

import pyarrow as pa
from msgspec.structs import replace

from medoid.catalog.clock import Clock
from medoid.catalog.data import Collection, Head
from medoid.catalog.layout import Layout, Segment, Tablet
from medoid.catalog.purges import EVERY_EPOCH
from medoid.coordinator.context import Context
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.recounts import Recounter, tally_at
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.search import Search
from medoid.coordinator.data.writes.builds import Builds
from medoid.coordinator.data.writes.sealer import Sealer
from medoid.errors import NotFound, Unavailable
from medoid.net.loops import all_of
from medoid.protocol.files import ERASE, Erase, Target
from medoid.rows.annotating import open_columns
from medoid.rows.digest import MODULUS
from medoid.rows.ids import spelled_alike
from medoid.rows.ipc import encode_table
from medoid.rows.placement import arrange
from medoid.rows.schema import ID

_ROUNDS = 8

_Doomed = dict[str, tuple[pa.Table, list[str]]]
"""By a file's name, the IDs to erase from it, and the columns in which they are values, if they are."""


class StageEraser:
    def __init__(
        self,
        context: Context,
        clock: Clock,
        replicas: Replicas,
        layouts: Layouts,
        sealer: Sealer,
        search: Search,
    ) -> None:
        self._peers = context.peers
        self._clock = clock
        self._replicas = replicas
        self._layouts = layouts
        self._sealer = sealer
        self._search = search

    async def find(self, stage: Collection, wanted: pa.Table) -> list[int]:
        """The places of those of the sorted IDs that it has."""
        with contextlib.suppress(NotFound):  # its import has ended
            layout = await self._layouts.load(stage.uid, (await self._sealer.seal(stage)).record)
            return (await self._search.trace(layout, wanted, EVERY_EPOCH, set())).matched
        return []

    async def naming(self, stage: Collection, ids: pa.Table, columns: Sequence[str]) -> bool:
        """Whether any of its entries has one of the IDs in these columns."""
        with contextlib.suppress(NotFound):
            layout = await self._layouts.load(stage.uid, (await self._sealer.seal(stage)).record)
            return await self._search.is_naming(layout, list(columns), ids)
        return False

    async def erase_entries(self, stage: Collection, ids: pa.Table, columns: Sequence[str]) -> None:
        """Those that have one of the IDs in these columns, which may include their own ID."""
        if ID in columns:
            own = pa.table({ID: await asyncio.to_thread(spelled_alike, ids[ID], stage.schema.id_type)})
            await self.erase(stage, (await asyncio.to_thread(arrange, own, 1, stage.placement_key))[0])
        if values := [name for name in open_columns(columns) if name != ID]:
            await self.erase(stage, ids.select([ID]), values)

    async def erase(self, stage: Collection, ids: pa.Table, columns: Sequence[str] = ()) -> None:
        """Every version of the sorted IDs. With `columns`, the entries that have one there become deletes."""
        with contextlib.suppress(NotFound):
            await self._sealer.seal(stage)
            clean = set[str]()
            async with self._sealer.holding_off(stage):
                for _ in range(_ROUNDS):
                    async with self._clock.stamp() as stamp:
                        head = (await self._layouts.head(stage)).record
                        layout = await self._layouts.load(stage.uid, head)
                        if not (doomed := await self._doomed(layout, ids, list(columns), clean)):
                            return
                        await self._rewrite(stage, head, layout, doomed, stamp)
            raise Unavailable(f"the files of {stage.name} keep changing")

    async def _doomed(self, layout: Layout, ids: pa.Table, columns: list[str], clean: set[str]) -> _Doomed:
        if not columns:
            found = await self._search.trace(layout, ids, EVERY_EPOCH, clean)
            return {name: (own, []) for name, own in found.files.items()}
        files = [each.file for each, _ in layout.stored() if each.file.name not in clean]
        naming = await self._search.files_naming(files, columns, ids)
        clean.update(each.name for each in files if each.name not in naming)
        return dict.fromkeys(naming, (ids, columns))

    async def _rewrite(
        self, stage: Collection, head: Head, layout: Layout, doomed: _Doomed, stamp: int
    ) -> None:
        builds = Builds(self._peers, self._clock, self._replicas, stage.uid)
        rewritten: dict[str, Segment] = {}

        async def rewrite(tablet: Tablet, old: Segment) -> None:
            ids, columns = doomed[old.file.name]

            def order(name: str, targets: list[Target]) -> Erase:
                return Erase(EVERY_EPOCH, self._replicas.ref(old.file), name, stamp, targets, columns)

            bulk = [encode_table(ids)]
            file, built = await builds.run(tablet, ERASE, order, old.file.size, bulk, old.file.holders)
            rewritten[old.file.name] = Segment(file, built.versions, 0, tombstones=built.tombstones)

        def without(tablet: Tablet) -> Tablet:
            """Nor with the fingerprints of the rows, which would confirm a guessed ID."""
            segments = (
                replace(each, file=new.file, versions=new.versions, tombstones=new.tombstones, outdated=None)
                if (new := rewritten.get(each.file.name))
                else each
                for each in tablet.segments
            )
            return replace(tablet, segments=tuple(each for each in segments if each.versions))

        listed = {each.file.name: (tablet, each) for tablet in layout.tablets for each in tablet.segments}
        await all_of(rewrite(*listed[name]) for name in doomed)
        touched = [each for each in layout.tablets if any(s.file.name in doomed for s in each.segments)]
        totals = await Recounter(self._peers, self._replicas).recount(
            list(map(without, touched)), [head.epoch]
        )
        tallies = {tablet.span: tally_at(own) for tablet, own in zip(touched, totals, strict=True)}

        def change(now: Head, old: Layout) -> tuple[Head, Layout] | None:
            if now.epoch != head.epoch or old.shape != layout.shape:
                return None
            tablets = tuple(
                without(t).with_tally(tallies[t.span]) if t.span in tallies else t for t in old.tablets
            )
            checksum = sum(sum(each.checksums or ()) for each in tablets) % MODULUS
            new = replace(now, rows=sum(each.rows for each in tablets), checksum=checksum, grown_from={})
            return new, replace(old, tablets=tablets)

        await self._layouts.update(stage, change, stamp)
