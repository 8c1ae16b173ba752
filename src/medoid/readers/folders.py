"""Which files of a folder are the input, by the same rules for every format.

A file that cannot hold rows like the others' is left out, one that may but cannot be read is refused, and so
are several sets, and a set that lacks shards.
"""

import glob
import posixpath
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Executor
from functools import cache
from itertools import product

from medoid.errors import BadRequest
from medoid.readers import listing
from medoid.readers.files import File, Found, reading
from medoid.readers.formats import FORMATS, format_of
from medoid.readers.known import digest
from medoid.readers.questions import Question
from medoid.readers.reader import Reader, in_batches
from medoid.readers.shard import Shard
from medoid.rows.columns import ID_NAMES, listed
from medoid.rows.schema import VECTOR

_TELLING = 8  # rows
_TEXTS = 256  # rows
_MANY = 1 << 14  # so many rows of two versions overlap, even if ten million were shuffled
_NAME_THEM = "name the files to read, for instance with a pattern such as '*.parquet'"
_TABLE_ENDINGS = {ending for ending, kind in FORMATS.items() if kind != "arrays"} - {".json"}
_COUNTED = re.compile(r"(?i)(.*?)([0-9]+)([-_. ]?of[-_. ]?([0-9]+))[^/]*?((?:\.[a-z][a-z0-9]*)*)")
_COUNTED_FOLDER = re.compile(r"(?i).*[0-9][-_. ]?of[-_. ]?[0-9][^/]*")
# A rank or a time, such as top-10-of-50, week-2-of-52 or q1-of-2024, promises no other folders.
_NO_SHARD = re.compile(
    r"(?i)((?<![a-z])(top|best|day|week|month)[-_. ]?[0-9]+[-_. ]?of"
    r"|(?<![0-9])[1-9][0-9]?[-_. ]?of[-_. ]?20[1-3][0-9](?![0-9]))[^/]*$"
)
_BARE_ENDING = re.compile(r"(\.c?[0-9]+|\.gzip|\.snappy)?")
# No content tells a shard from a split, or from the same points at another epoch. Only the name does.
_SPLIT = r"(?:train(?:ing)?|test(?:ing)?|val(?:id|idation)?|dev|eval|query|queries)(?:sets?|data)?"
_VARIANT = re.compile(
    r"(?i)(?<![a-z0-9])((?:ep|epoch|layer|ckpt|checkpoint|seed|version|v)[_=-]?[0-9]+(?![a-z0-9])"
    rf"|{_SPLIT}(?![a-z])"
    r"|model[0-9]+(?![a-z0-9])|(?:old|bak|backup|orig(?:inal)?)(?=[_-]?[0-9]*[./]))"
)
_SHARD_NUMBER = re.compile(
    r"(?i)(?<![a-z0-9])(rank|gpu|worker|node|proc|shard|part|batch|chunk|block|split|step)?[0-9]+|[0-9]+$"
)
_FIRST_SHARD = re.compile(r"(?<![0-9])0*[01](?![0-9])")
_SHARD_CODE = re.compile(r"(?i)=[^/]*|(?<![a-z0-9])([0-9a-f-]{8,}(?![a-z0-9])|[0-9a-f]+$)")


def has_format(file: File) -> bool:
    if re.fullmatch(r"cache-[0-9a-f]{16}.*", file.stem):  # what Hugging Face's `map` leaves behind
        return False
    is_bare = file.stem not in ("_metadata", "_common_metadata") and _BARE_ENDING.fullmatch(file.suffix)
    return file.suffix in FORMATS or bool(is_bare and file.size and format_of(file))


def pattern_of(file: File) -> tuple[str, ...]:
    """The same for the shards of one set, whatever their endings."""
    return re.sub(r"=[^/]*|[0-9a-f-]{8,}|[0-9]+", "#", base_of(file)), *_variants(file.place)


def refuse_set_apart(found: Found, holds_rows: Callable[[File], object]) -> None:
    for file in filter(holds_rows, found.set_apart):
        raise BadRequest(
            f"{file.name} is hidden by a name that starts with '.', so it may or may not be meant; "
            "rename it, or name the files to read, for instance with a pattern such as '[!.]*.parquet'"
        )


def one_set(folder: Found, readers: Sequence[Reader], named: str | None) -> list[Reader]:
    """Tables join whatever their names, as their columns say what they hold. Arrays must be one series."""
    tables = {base_of(file) for file in folder.files if file.suffix in _TABLE_ENDINGS}
    codes = any(re.search("[0-9]", reader.file.stem) for reader in readers)
    has_splits = any(file.stem == "dataset_dict" for file in folder.files)  # Hugging Face's, a folder each
    sets: dict[object, list[Reader]] = defaultdict(list)
    for reader in readers:
        file, kind = reader.file, format_of(reader.file)
        variants = _variants(file.name.removeprefix(folder.name))
        if _held(reader) == "values":  # entries find their rows by ID, so no splits are mixed
            variants = [each for each in variants if not re.fullmatch(_SPLIT, each)]
        series = kind == "arrays" and base_of(file) not in tables and _series(file, codes)
        sets[kind, series, has_splits and file.folder, *variants].append(reader)
    choices = [each for each in sets.values() if any(reader.rows for reader in each)]
    if len(choices) < 2:
        return list(readers)
    firsts = [each[0].file for each in choices]
    ways = zip(*((posixpath.basename(f.folder), f.unnumbered, f.stem, f.name) for f in firsts), strict=True)
    names = next(names for names in ways if len(set(names)) == len(names))
    if named not in names:
        first = choices[0][0]
        other_way = ", or name one with --vector-column" if first.dim and not first.vector else ""
        raise BadRequest(
            f"{folder.name} holds more than one set of {_held(first)}, such as splits, versions or formats: "
            f"{listed(names)}. Give the paths of those to read{other_way}"
        )
    return choices[names.index(named)]


def check_shards(readers: Sequence[Reader], pool: Executor) -> None:
    """Refuse shards that were saved twice."""
    copies = defaultdict[object, list[str]](list)
    bare = [
        each
        for each in readers
        if each.dim and each.rows > 1 and not ID_NAMES & set(map(str.lower, each.names))
    ]
    for reader, first_rows in zip(bare, pool.map(FirstRows(), bare), strict=True):
        copies[first_rows or reader].append(reader.file.name)  # a copy, a link, or the shards joined
    for file in (reader.file for reader in readers):
        copies[f"{file.folder}/{file.stem}"].append(file.name)
    for names in (names for names in copies.values() if len(names) > 1):
        raise _saved_twice(names)
    refuse_stale_shards([reader.file for reader in readers])


def refuse_stale_shards(files: Sequence[File]) -> None:
    """A set that is saved again, in another number of shards, leaves the earlier ones beside it."""
    counted = defaultdict(list)
    for file in files:
        if match := _COUNTED.fullmatch(file.place):
            counted[match[1]].append((int(match[4]), file.name))
    for shards in counted.values():
        if len(dict(shards)) > 1:
            raise _saved_twice([*dict(shards).values()])
        if len(shards) > max(shards[0][0], 1):
            raise _saved_twice([name for _, name in shards])


def _saved_twice(names: list[str]) -> BadRequest:
    return BadRequest(f"the same rows were saved more than once, as {listed(names, 4)}; {_NAME_THEM}")


def shortfall(paths: Iterable[str]) -> str | None:
    """Names such as `train-2-of-3` count their set. Each number must come equally often, in any folders."""
    sets = defaultdict[tuple[str, str, int], Counter[int]](Counter)
    for match in filter(None, (_COUNTED.fullmatch(posixpath.basename(path)) for path in paths)):
        sets[match[1], f"{match[3]}{match[5]}", int(match[4])][int(match[2])] += 1
    for (start, end, total), numbers in sets.items():
        if (there := numbers.total()) < (wanted := total * max(numbers.values())):
            return f"the files {start}*{end} are only {there:,} of the {wanted:,} that their names count"
    return None


def with_counted_folders(files: Sequence[File]) -> dict[str, File]:
    """Their paths, and those of folders such as `shard-0-of-3` if there are several, each with a file."""
    above = {match[0]: file for file in files if (match := _COUNTED_FOLDER.match(file.folder))}
    above = {folder: file for folder, file in above.items() if not _NO_SHARD.search(folder)}
    return {file.place: file for file in files} | (above if len(above) > 1 else {})


def refuse_missing_shards(files: Sequence[File], advice: str) -> None:
    """Shards that lie beside the given ones are not missing. They were not asked for."""
    paths, patterns = set(given := with_counted_folders(files)), {}
    for path, file in given.items() if shortfall(paths) else ():
        if match := _COUNTED.fullmatch(path):
            patterns[f"{glob.escape(match[1])}*{match[3]}*{match[5]}"] = file
    for pattern, file in patterns.items():
        with reading(file.name):
            beside = listing.matches(file.filesystem, pattern)
        paths |= {listing.without_query(file.filesystem, path) for path in beside}
    if missing := shortfall(paths):
        raise BadRequest(f"{missing}; fetch the others, or {advice}")


def check_versions(shards: Sequence[Shard], id_column: str | None, pool: Executor) -> list[str]:
    """Refuse other vectors for the same points, and return a note on files that nothing tells from those.

    A name with more words than another's is a version of it, unless their points differ. So is any other
    series that begins with the same points, or has as many rows and nothing to tell its points by.
    """
    by_words, points = {_words(each.vectors.file): each for each in shards}, Points(id_column)
    series, many = defaultdict[str, list[Shard]](list), cache(Points(id_column, _MANY))
    for words, shard in by_words.items():
        if shard.rows > 1:
            file = shard.vectors.file  # `model_b` and `vit_b32` end like shard codes, and are none
            is_lettered = format_of(file) != "arrays" and re.search("[_-][a-f][0-9]{0,2}$", file.stem)
            series[base_of(file) if is_lettered else _series(file, codes=True)].append(shard)
        for at, more in product(range(len(words)), (1, 2, 3)):
            plain = by_words.get(words[:at] + words[at + more :])
            is_version = plain and re.fullmatch(r"[^=]*[^\W\d][^=]*", _SHARD_NUMBER.sub("", words[at]))
            if plain and is_version and not (many(plain) and many(plain).isdisjoint(many(shard))):
                raise _versions(plain, shard)
    bare = [each for each in shards if not id_column and not ID_NAMES & set(map(str.lower, each.columns))]
    # Shards count from 0 or 1. Without that, a number may be a model's, as in resnet50 and resnet101.
    doubted = {each for own in series.values() for each in own[: 1 if _counts_up(own) else 2]} & {*bare}
    firsts = [own[0] for own in series.values()] if len(series) > 1 else []
    asked = list(dict.fromkeys([*firsts, *(each for each in bare if each in doubted and len(doubted) > 1)]))
    told, first = dict(zip(asked, pool.map(points, asked), strict=True)), dict[object, Shard]()
    for own, shard in zip(series.values(), firsts, strict=False):
        seen = told[shard]
        key = seen if len(seen) == _TELLING else (sum(each.rows for each in own), len(seen) > 1 and seen)
        if first.setdefault(key, shard) is not shard:
            raise _versions(first[key], shard)
    _refuse_shared_texts(bare if len(bare) > 1 else [], pool)
    untold = [each.name for each in asked if each in doubted and len(told[each]) < min(each.rows, _TELLING)]
    note = (
        f"{listed(untold, 4)} have no IDs or texts to tell their points by, and are read as different points"
    )
    return [f"{note}; if they are several models' vectors, {_NAME_THEM}"] if len(untold) > 1 else []


def _counts_up(series: Sequence[Shard]) -> bool:
    paths = [base_of(each.vectors.file) for each in series]
    common = posixpath.commonprefix(paths).rstrip("0123456789")
    has_first = any(_FIRST_SHARD.search(path.removeprefix(common)) for path in paths)
    return has_first or bool(series[0].vectors.file.partition)


def _refuse_shared_texts(shards: Sequence[Shard], pool: Executor) -> None:
    """Whatever the files' names and lengths. A text that repeats within a file is a label, and no sign."""
    owners = dict[object, Shard]()
    for shard, texts in zip(shards, pool.map(Points(None, _TEXTS), shards), strict=True):
        if len(texts) >= max(min(shard.rows, _TEXTS), _TELLING):
            partition = str(shard.vectors.file.partition)
            shared = Counter(owners.setdefault(hash((partition, text)), shard) for text in texts)
            for other, count in shared.items():
                if other is not shard and 2 * count > len(texts):
                    raise _versions(other, shard)


def _words(file: File) -> tuple[str, ...]:
    return tuple(re.findall(r"[^/]*=[^/]*|[^\W_]+", f"{file.folder}/{file.stem}"))


class Points(Question, frozen=True):
    """What tells a shard's first points apart: their IDs, or else their most varied text."""

    id_column: str | None
    rows: int = _TELLING

    def __call__(self, shard: Shard) -> frozenset[str]:
        kinds = {
            name: reader.kinds[name]
            for name, reader in shard.columns.items()
            if name in reader.kinds and name not in reader.class_labels
        }
        ids = {
            name: kind for name, kind in kinds.items() if name.lower() in ID_NAMES or name == self.id_column
        }
        telling = ids or {name: kind for name, kind in kinds.items() if kind == "string"}
        columns = (
            next(shard.tables(telling, self.rows, None)).select(list(telling)).columns if telling else []
        )
        values = (frozenset(digest(str(value)) for value in each.drop_null()) for each in columns)
        return max(values, key=len, default=frozenset())


def _held(reader: Reader) -> str:
    return "vectors" if reader.dim or reader.vector or reader.is_array else "values"


def _versions(one: Shard, other: Shard) -> BadRequest:
    names = listed([one.name, other.name])
    return BadRequest(
        f"{names} may be more than one set of {_held(one.vectors)} for the same points; {_NAME_THEM}"
    )


class FirstRows(Question, frozen=True):
    """The same for files that begin with the same vectors. None if those repeat, as blanks do."""

    def __call__(self, reader: Reader) -> str | None:
        with reading(reader.file.name):
            first = next(in_batches(reader.tables({}, _TELLING), _TELLING), None)
        rows = [str(row.values[:16].to_pylist()) for row in first[VECTOR] if row.is_valid] if first else []
        return digest([reader.vector, *rows]) if len(set(rows)) == _TELLING else None


def _variants(path: str) -> list[str]:
    """A folder such as split=test becomes an attribute, so its rows can be told apart."""
    return _VARIANT.findall(re.sub(r"[^/]*=[^/]*/|(?<=[a-z])(?=[A-Z][a-z]{3})", " ", path).lower())


def _series(file: File, codes: bool) -> str:
    """The same for files whose paths differ only in shard numbers, or in `codes` such as 0a7f."""
    return _SHARD_NUMBER.sub(
        "", _SHARD_CODE.sub("", base_of(file)) if codes or file.partition else base_of(file)
    )


def base_of(file: File) -> str:
    """The path without any endings."""
    return re.sub(r"(\.[a-z][a-z0-9]*)+$", "", file.place)
