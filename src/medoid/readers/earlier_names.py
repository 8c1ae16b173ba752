"""A collection goes on knowing a file by the name under which an earlier release imported it."""

from collections.abc import Callable, Collection, Mapping, Sequence
from functools import cache
from typing import Any

from medoid.api.collections import EVERY_FILE
from medoid.api.importing import claim_digest
from medoid.errors import HIDDEN, BadRequest
from medoid.readers.files import File, shown
from medoid.readers.known import Known, digest, ids_key, marks_of, place_key, version_of
from medoid.readers.listing import uncached
from medoid.readers.options import ReadOptions
from medoid.readers.shard import Shard

_FIRST_REAL_TIME = 1e9  # in 2001
_HALF_AN_HOUR = 1800


def keep_spelling(shards: Sequence[Shard], prefix: str, claimed: Collection[str], known: Known) -> None:
    """A web file's IDs keep the escapes of its URL, if they were made so. `claimed` is as in `Earlier`."""
    for shard in shards:
        if (file := shard.vectors.file).stem == file.spelled_stem:
            continue
        if claim_digest(file.stem) not in claimed and ids_key(prefix, file.stem) not in known:
            is_among_many = claim_digest(EVERY_FILE) in claimed and place_key(file) in known
            if is_among_many or claim_digest(file.spelled_stem) in claimed:
                shard.stem = file.spelled_stem


def adopted_marks(
    marks: Mapping[Shard, Known],
    options: ReadOptions,
    known: Known,
) -> dict[str, str]:
    """Today's marks for unchanged files: archives' members that 0.5.0 marked, and data sets' that 0.7.0 did.

    The mark of 0.5.0 seldom names the archive. For a tar with made-up times, that leaves a doubt which only
    the user can settle.
    """
    sure, doubted, has_round_times = list[Shard](), list[Shard](), cache(_has_round_times)
    for shard in (each for each in marks if known and any(f.outermost is not f for f in each.files)):
        key, (old_key, old) = place_key(shard.files[0]), mark_in_0_5(shard.files, options)
        if known.get(old_key) == old == known.get(key, old):
            (doubted if _has_made_up_time(shard.files[0], has_round_times) else sure).append(shard)
    if doubted and not options.as_given:
        raise BadRequest(
            f"release 0.5.0 imported {doubted[0].name}, or a member of another archive with the same name, "
            "size and time. If it was this one, add --as-given to pass over it. Otherwise import it once "
            "without --skip-known"
        )
    sure += doubted
    for shard in (each for each in marks if known and place_key(each.files[0]) not in known):
        piece = getattr(shard.files[0], "in_0_7", None)
        if piece and marks_of([piece], options).items() <= known.items():
            sure.append(shard)
    return {(key := place_key(shard.files[0])): marks[shard][key] for shard in sure}


def mark_in_0_5(files: Sequence[File], options: ReadOptions) -> tuple[str, str]:
    # What a pattern matched was named without its archive.
    names = [_bare(each) if each.is_matched else each.name for each in files]
    place = _bare(files[0]), names[0].partition("::")[2]
    starts = [(f.is_local or HIDDEN in name) and f.start for f, name in zip(files, names, strict=True)]
    return digest(place), version_of([(f.size, f.tag or f.changed) for f in files], starts, options)


def _bare(file: File) -> str:
    return file.resolved if file.is_local else shown(file.filesystem.unstrip_protocol(file.resolved))


def _has_made_up_time(file: File, has_round_times: Callable[[Any], bool]) -> bool:
    if not file.is_in_tar:
        return False
    time = file.filesystem.info(file.path)["mtime"]
    return time < _FIRST_REAL_TIME or has_round_times(file.filesystem)


def _has_round_times(tar: Any) -> bool:
    """Among many real times, a few are round."""
    times = (each["mtime"] for each in uncached(tar).find("", detail=True).values())
    return all(time % 10_000 == 0 or time % _HALF_AN_HOUR == 0 for time in times)
