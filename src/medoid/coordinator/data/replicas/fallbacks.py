"""Noting, with each change of a layout, what would be needed if files with too few copies were lost.

So no seal or merge waits for a third machine, and none costs a row its third copy.
"""

import contextlib
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import groupby

from msgspec.structs import replace

from medoid.catalog.data import BLOBS, Batch, File, Head
from medoid.catalog.etcd import Compare, Etcd, Op
from medoid.catalog.fallbacks import (
    FALLBACKS,
    STEPS,
    Base,
    Fallback,
    Former,
    Write,
    formers_of,
    without_other_steps,
)
from medoid.catalog.layout import Layout
from medoid.catalog.losses import CONTENTS, Contents
from medoid.catalog.purges import PURGES, ids_name
from medoid.catalog.tables import Stored
from medoid.coordinator.data.replicas.files import Replicas
from medoid.errors import Unavailable
from medoid.rows.ipc import decode_table
from medoid.rows.schema import HASH
from medoid.storage.part_origins import as_part, import_in
from medoid.storage.recounting import fingerprints

# Bytes of fingerprints, so that a long outage cannot fill the catalog.
_MOST_IN_A_STEP, _MOST_NOTED = 256 << 10, 2 << 20
_A_STEP, _A_PRINT = 128, 4
_MOST_LATER = 2048  # segments beside the bases, in a record that every seal writes again


class Fallbacks:
    def __init__(self, store: Etcd, replicas: Replicas) -> None:
        self._etcd = store
        self._replicas = replicas

    async def noting(
        self,
        known: Stored[Fallback] | None,
        old: Stored[Head],
        before: Layout,
        head: Head,
        after: Layout,
        added: Sequence[File],
        batches: Sequence[Stored[Batch]],
    ) -> tuple[list[Compare], list[Op]]:
        """For the transaction that replaces `old` by `head`, with `added` files and sealed `batches`."""
        domains, key = self._replicas.domains, old.key + "/"
        is_current = known is not None and known.record.through == old.record.epoch
        record = known.record if known and is_current else Fallback(through=old.record.epoch)
        if weak := [domains.machines(file.holders) for file in added if not domains.is_safe(file)]:
            had = old.record.layout, *(each.file for each, _ in before.stored())
            if all(file and domains.is_safe(file) for file in had):  # repair has ended since the last base
                record, is_current = Fallback(through=old.record.epoch), False
            record, takers = replace(record, weakened=old.revision), set.intersection(*weak)
            going = list(self._weakened(before, after, old.record.epoch)) if record.bases else []
            record = self._keeping(record, going, takers)
            if domains.has_others(takers) and not any(takers >= set(each.takers) for each in record.bases):
                base = Base(takers=tuple(sorted(takers)), epoch=old.record.epoch, layout=old.record.layout)
                record = replace(record, bases=(*record.bases, base))
        when, ops = [FALLBACKS.unchanged(known) if known else FALLBACKS.absent(key)], []
        if not record.bases:
            return when, []
        if known and not is_current:  # or a purge would end while they have its fingerprints
            ops += without_other_steps(f"{key}{head.epoch if batches else 0}")
        if batches:
            record, writes = await self._step(record, head, head.died > old.record.died, batches)
            ops += [STEPS.put(f"{key}{head.epoch}", writes)] if writes else []
        elif head.epoch > old.record.epoch:  # an import's commit, of which no batch is left to seal again
            record = _with_weak_writes(record, old.record.epoch + 1, head.epoch)
            record = replace(record, unknown=head.epoch) if head.died > old.record.died else record
        erasing = {p.key for p in await PURGES.scan(self._etcd, key) if p.record.info.state == "erasing"}
        record = replace(record, through=head.epoch, purges=tuple(sorted(erasing.union(record.purges))))
        if (
            erasing and head.epoch == old.record.epoch
        ):  # afterwards nothing tells which segments still have their tombstones
            whole = [each for tablet in before.tablets for each in formers_of(tablet, old.record.epoch)]
            record = replace(self._keeping(record, whole), erased=head.epoch)
        return when, [*ops, FALLBACKS.put(key, record)]

    def _weakened(self, before: Layout, after: Layout, epoch: int) -> Iterator[Former]:
        """The segments that are dropped by a tablet which then has a file with too few copies."""
        places, is_safe = after.by_partition(), self._replicas.domains.is_safe
        for tablet in before.tablets:
            now = after.tablets[places[tablet.span.first * after.partitions // before.partitions]].segments
            if now != tablet.segments and not all(is_safe(each.file) for each in now):
                names = {each.file.name for each in now}
                yield from (each for each in formers_of(tablet, epoch) if each.segment.file.name not in names)

    def _keeping(self, record: Fallback, segments: list[Former], takers: set[str] | None = None) -> Fallback:
        """Repair may have saved writes of which a base knows only fingerprints, so their segments stay too.

        With `takers`, only for their bases, and only those segments that another machine has.
        """
        whole = [
            replace(each, segment=replace(each.segment, outdated=None))
            for each in segments
            if not 0 < each.start <= record.erased
        ]

        def extended(base: Base) -> Base:
            own, machines = set(base.takers), self._replicas.domains.machines
            if takers is not None and not own <= takers:
                return base
            saved, epochs = (
                [each for each in whole if machines(each.segment.file.holders) - own],
                defaultdict(list),
            )
            for each in saved:
                epochs[each.span].append(range(each.start, each.stop))
            later = [e for e in base.later if not any(e.segment.first_epoch in its for its in epochs[e.span])]
            new = {(each.span, each.segment.file.name): each for each in (whole if takers is None else saved)}
            later = [
                *(each for each in later if (each.span, each.segment.file.name) not in new),
                *new.values(),
            ]
            by_size = sorted(later, key=lambda each: -each.segment.own_size)
            fitting = set(by_size[: _MOST_LATER // len(record.bases)])
            return replace(base, later=tuple(each for each in later if each in fitting))

        return replace(record, bases=tuple(map(extended, record.bases)))

    async def _step(
        self, record: Fallback, head: Head, outdates: bool, batches: Sequence[Stored[Batch]]
    ) -> tuple[Fallback, list[Write]]:
        weak = {each.key for each in batches if not self._replicas.domains.is_safe(each.record.file)}
        prints: dict[str, bytes] = {}
        if weak:
            record = _with_weak_writes(record, head.epoch, head.epoch)
        if weak and (outdates or len(weak) < len(batches)):
            prints = await self._prints(
                [each for each in batches if each.key in weak],
                min(_MOST_IN_A_STEP, _MOST_NOTED - record.noted),
            )
            noted = record.noted + _A_STEP + sum(map(len, prints.values()))
            record = replace(
                record, noted=noted, unknown=head.epoch if weak - set(prints) else record.unknown
            )
        writes: list[Write] = []
        for (is_weak, origin), group in groupby(batches, lambda each: (each.key in weak, each.record.origin)):
            run = list(group)
            if not is_weak:
                writes += (Write(each.created, each.record, origin=origin) for each in run)
            elif joined := b"".join(prints.get(each.key, b"") for each in run):
                writes.append(Write(run[-1].created, None, joined, origin))
        imports = {import_in(each.origin) for each in writes if as_part(each.origin)}.union(record.imports)
        return replace(record, imports=tuple(sorted(imports))), writes

    async def _prints(self, batches: list[Stored[Batch]], room: int) -> dict[str, bytes]:
        """Those that are known, as far as they fit. Purges are few, so a long outage does not stop theirs."""
        found, under = {}, batches[0].key.partition("/")[0] + "/"
        purges = {each.created: each.key for each in await PURGES.scan(self._etcd, under)}
        if (room := _MOST_IN_A_STEP if batches[0].created in purges else room) <= 0:
            return {}
        noted = {
            each.key: each.record for each in await CONTENTS.get_many(self._etcd, [b.key for b in batches])
        }
        for batch in batches:
            if (contents := noted.get(batch.key)) is None or contents.rows * _A_PRINT > room:
                continue
            if batch.created in purges and (
                ids := await BLOBS.get(self._etcd, ids_name(purges[batch.created]))
            ):
                found[batch.key] = fingerprints(
                    decode_table(await self._replicas.read(ids.record))[HASH].to_numpy()
                )
            elif (prints := await fingerprints_of(self._replicas, contents)) is not None:
                found[batch.key] = prints
            room -= len(found.get(batch.key, b""))
        return found


def _with_weak_writes(record: Fallback, first: int, last: int) -> Fallback:
    bases = (replace(each, weak_from=each.weak_from or first) for each in record.bases)
    return replace(record, bases=tuple(bases), weak_through=last)


async def fingerprints_of(replicas: Replicas, contents: Contents) -> bytes | None:
    if contents.kept_in:
        with contextlib.suppress(Unavailable):
            return bytes(await replicas.read(contents.kept_in))
    return contents.fingerprints
