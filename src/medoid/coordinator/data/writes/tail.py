"""The tail: small epochs are sealed into one file for all tablets, so that a trickle syncs only that.

Each tablet that has rows in such a segment lists it, as a shared one. Seals fold the open tail.
Once it is closed, compaction gives each tablet its rows. Any other epoch closes it,
so the open segments are the newest.
"""

import asyncio
from collections.abc import Sequence
from functools import cache

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from medoid.catalog.data import Batch, File
from medoid.catalog.layout import Layout, Segment
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.search import by_tablet
from medoid.net.peers import Peers
from medoid.protocol.fetching import by_holder
from medoid.protocol.files import LOOK_UP, Built, LookUp, Piece
from medoid.rows.digest import Tally
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.placement import Span
from medoid.rows.schema import HASH
from medoid.storage.container import Bytes
from medoid.storage.part_origins import as_part
from medoid.storage.segment import EPOCH, join

_FEW_TABLETS = 8  # so many are sealed about as fast as the tail is
# Bytes for each tablet, and in all: of an epoch that goes to the tail, and of a tail that stays open.
_EPOCH_BYTES = 64 << 10, 32 << 20
_OPEN_BYTES = 128 << 10, 256 << 20
_MOST_ROWS = 100_000
_MOST_OUTDATED = 128 << 10  # bytes of fingerprints, which every layout repeats
_MOST_OPEN = 8  # segments. A task asks a holder of each
_MOST_SEGMENTS = 24  # with the closed ones, if compaction lags
_ALWAYS_FOLDED, _NEVER_FOLDED = 512 << 10, 8 << 20


def _allowed(layout: Layout, limits: tuple[int, int]) -> int:
    return min(limits[0] * len(layout.tablets), limits[1])


def may_take(layout: Layout, batches: Sequence[Batch]) -> bool:
    """As far as the batches' records tell. An import is about to touch every tablet anyway."""
    return (
        len(layout.tablets) > _FEW_TABLETS
        and layout.has_checksums
        and all(batch.kind and not as_part(batch.origin) for batch in batches)
        and sum(batch.file.size for batch in batches) <= _allowed(layout, _EPOCH_BYTES)
        and len(layout.tail()) < _MOST_SEGMENTS
    )


def takes(layout: Layout, sorted_hashes: np.ndarray) -> bool:
    is_wide = bool(layout.tail_from) or len(by_tablet(layout, sorted_hashes)) > _FEW_TABLETS
    return is_wide and len(sorted_hashes) <= _MOST_ROWS


def to_fold(layout: Layout, incoming: int) -> tuple[Segment, ...]:
    """Those of its segments that a seal takes into the one that it writes."""
    folded: tuple[Segment, ...] = ()
    for segment in filter(layout.is_open, reversed(layout.tail())):
        if segment.file.size > min(max(_ALWAYS_FOLDED, 2 * incoming), _NEVER_FOLDED):
            break
        folded, incoming = (segment, *folded), incoming + segment.file.size
    return folded


async def older_keys(
    peers: Peers, replicas: Replicas, layout: Layout, sorted_hashes: np.ndarray, folded: Sequence[Segment]
) -> Bytes:
    """Those of the rows' versions outside the folded segments, as a table. Each node gets one call."""
    ref, asked = cache(replicas.ref), list[tuple[Piece, np.ndarray]]()
    for at, rows in by_tablet(layout, sorted_hashes).items():
        tablet = layout.tablets[at]
        if files := tuple(ref(each.file) for each in tablet.segments if not layout.is_open(each)):
            asked.append((Piece(files, tablet.span), sorted_hashes[rows]))
    unfolded = (each for each in layout.tail() if layout.is_open(each) and each not in folded)
    asked += ((Piece((ref(each.file),), Span()), sorted_hashes) for each in unfolded)

    async def ask(url: str, numbers: list[int]) -> dict[int, memoryview]:
        hashes = np.sort(np.concatenate([asked[at][1] for at in numbers]))
        _, keys = await peers.fetch(
            url, LOOK_UP, LookUp([asked[at][0] for at in numbers]), [hashes.tobytes()]
        )
        return {numbers[0]: keys} if len(keys) else {}

    holders = {
        at: max(piece.segments, key=lambda file: file.size).urls for at, (piece, _) in enumerate(asked)
    }
    if not (found := await by_holder(peers, holders, ask, 0, lambda at: asked[at][0].span.named)):
        return b""

    def in_order() -> pa.Buffer:
        keys = join([decode_table(each) for each in found.values()])
        return encode_table(keys.sort_by([(HASH, "ascending"), (EPOCH, "ascending")]).combine_chunks())

    return await asyncio.to_thread(in_order)


def with_sealed(
    layout: Layout, sorted_hashes: np.ndarray, folded: Sequence[Segment], file: File, built: Built, epoch: int
) -> Layout | None:
    """None if the tail has been closed since the seal folded some of it."""
    if not built.versions:
        return layout
    tail = [each for each in layout.tail() if layout.is_open(each)]
    kept, names = tail[: len(tail) - len(folded)], [each.file.name for each in folded]
    if [each.file.name for each in tail[len(kept) :]] != names:
        return None
    first, touched, change = (
        folded[0].first_epoch if folded else epoch,
        by_tablet(layout, sorted_hashes),
        built.change,
    )

    outdated = b"".join(each.outdated or b"" for each in folded) + built.outdated

    @cache
    def listed(width: int) -> Segment:
        return Segment(
            file, built.versions, first, True, built.tombstones, width / layout.partitions, True, outdated
        )

    tablets = []
    for at, tablet in enumerate(layout.tablets):
        others = [each for each in tablet.segments if each.file.name not in names]
        if at in touched or len(others) < len(tablet.segments):
            tablet = replace(tablet, segments=(*others, listed(tablet.span.width)))
        if at in touched:
            own = slice(tablet.span.first, tablet.span.stop)
            tablet = replace(tablet.plus(Tally(change.counts[own], change.checksums[own])), changed=epoch)
        tablets.append(tablet)
    stays_open = (
        len(kept) + 1 < _MOST_OPEN
        and file.size + sum(each.file.size for each in kept) <= _allowed(layout, _OPEN_BYTES)
        and len(outdated) + sum(len(each.outdated or b"") for each in kept) <= _MOST_OUTDATED
    )
    tail_from = (layout.tail_from or epoch) * stays_open
    return replace(layout, tablets=tuple(tablets), tail_from=tail_from)
