"""Files that correct rows of earlier ones. If one stops doing so, only the earlier file has the right row.

So a collection knows each such version of a file by two more marks. One is a digest of its IDs up to the last
correction, and the other of the corrected IDs alone. A later version that begins with either withdraws none.
"""

from collections.abc import Mapping, Sequence

import numpy as np

from medoid.errors import BadRequest
from medoid.readers.known import Known, digest
from medoid.readers.overlaps import Overlaps
from medoid.readers.repeats import Drawn
from medoid.readers.shard import Shard


def marks_of_corrections(drawn: Drawn, marks: Mapping[Shard, Known], known: Known) -> dict[str, str]:
    hashes = np.concatenate([each[0] for each in drawn.samples])
    owners = np.repeat(np.arange(len(drawn.shards)), [each.shape[1] for each in drawn.samples])
    _, first, places = np.unique(hashes, return_index=True, return_inverse=True)
    corrects = owners[first[places]] < owners
    keys = [_keys(*next(iter(marks[shard].items()))) for shard in drawn.shards]
    found = {key: _mark(hashes[:0], 1) for its in keys[1:] for key in its if key in known}
    for at in np.unique(owners[corrects]):
        own = slice(*owners.searchsorted([at, at + 1]))
        step = 1 if drawn.shards[at] in drawn.whole else drawn.step
        is_drawn = hashes[own] % np.uint64(step) == 0
        if len(rows := np.flatnonzero(corrects[own][is_drawn])):
            ids = hashes[own][is_drawn]
            found |= zip(keys[at], (_mark(ids[: rows[-1] + 1], step), _mark(ids[rows], step)), strict=True)
    return found


def refuse_withdrawn(
    marks: Mapping[Shard, Known], is_passed: Sequence[bool], known: Known, overlaps: Overlaps
) -> None:
    first_passed = next((at for at, it in enumerate(is_passed) if it), len(marks))
    for at, (shard, own) in enumerate(marks.items()):
        place, version = next(iter(own.items()))
        if at <= first_passed or known.get(place) == version:
            continue
        start, corrected = map(known.get, _keys(place, known.get(place)))
        if not (start and corrected) or _begins_with(ids := overlaps.hashes_of(at), start):
            continue
        if not _begins_with(ids[overlaps.are_before(ids, at)], corrected):
            raise BadRequest(
                f"{shard.name} has changed, and may no longer correct all the rows of known files that it "
                "did. To read those rows again, leave out --skip-known. To keep them as they are, first "
                "import that file by itself"
            )


def _keys(place: str, version: str | None) -> list[str]:
    return [digest([what, place, version]) for what in ("start", "corrected")]


def _mark(hashes: np.ndarray, step: int) -> str:
    return f"{step:04x}{len(hashes):06x}{digest(int(hashes.sum()))[:6]}"


def _begins_with(hashes: np.ndarray, mark: str) -> bool:
    """In any order."""
    step, count = int(mark[:4], 16), int(mark[4:10], 16)
    return _mark(hashes[hashes % np.uint64(step) == 0][:count], step) == mark
