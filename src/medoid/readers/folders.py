"""Which files of a folder are the input, by the same rules for every format.

A file that cannot hold rows like the others' is left out, one that may but cannot be read is refused, and so
are several sets.
"""

import glob
import posixpath
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from functools import cache, partial
from itertools import product

from medoid.errors import BadRequest
from medoid.readers import listing
from medoid.readers.files import File, Found, reading
from medoid.readers.formats import FORMATS, format_of
from medoid.readers.reader import Reader, in_batches
from medoid.readers.shard import Shard
from medoid.rows.columns import ID_NAMES, listed
from medoid.rows.schema import VECTOR

_TELLING = 8  # rows
_MANY = 1 << 14  # so many rows of two versions overlap, even if ten million were shuffled
_NAME_THEM = "name the files to read, for instance with a pattern such as '*.parquet'"
# These keep the files of deleted and rewritten rows, and only their log says which files count.
_TABLE_LOGS = {"_delta_log": "Delta", ".hoodie": "Hudi", "_spark_metadata": "Spark streaming"}
_TABLE_ENDINGS = {ending for ending, kind in FORMATS.items() if kind != "arrays"} - {".json"}
_UNREAD = {".h5", ".hdf5", ".hdf", ".orc", ".avro", ".lance", ".tfrecord", ".tfrecords", ".mat"}
_MODEL = re.compile(r"(?i)model|weights|checkpoint|ckpt|encoder|optimizer")
_BARE_ENDING = re.compile(r"(\.c?[0-9]+|\.gzip|\.snappy)?")
# No content tells a shard from a split, or from the same points at another epoch. Only the name does.
_VARIANT = re.compile(
    r"(?i)(?<![a-z0-9])((?:ep|epoch|layer|ckpt|checkpoint|seed|version|v)[_=-]?[0-9]+(?![a-z0-9])"
    r"|(?:train(?:ing)?|test(?:ing)?|val(?:id|idation)?|dev|eval|query|queries)(?:sets?|data)?(?![a-z])"
    r"|(?:old|bak|backup|orig(?:inal)?)(?=[_-]?[0-9]*[./]))"
)
_SHARD_NUMBER = re.compile(
    r"(?i)(?<![a-z0-9])(rank|gpu|worker|node|proc|shard|part|batch|chunk|block|split|step)?[0-9]+|[0-9]+$"
)
_SHARD_CODE = re.compile(r"(?i)=[^/]*|(?<![a-z0-9])([0-9a-f-]{8,}(?![a-z0-9])|[0-9a-f]+$)")


def has_format(file: File) -> bool:
    if re.fullmatch(r"cache-[0-9a-f]{16}.*", file.stem):  # what Hugging Face's `map` leaves behind
        return False
    is_bare = file.size and not file.stem.startswith("_") and _BARE_ENDING.fullmatch(file.suffix)
    return file.suffix in FORMATS or bool(is_bare and format_of(file))


def pattern_of(file: File) -> tuple[str, ...]:
    """The same for the shards of one set, whatever their endings."""
    return re.sub(r"=[^/]*|[0-9a-f-]{8,}|[0-9]+", "#", _base(file)), *_variants(file.place)


def lost_shards(left_out: Sequence[File], read: Sequence[Reader]) -> Iterator[File]:
    """Those that may hold rows: by format, by a name like the shards', or by text like their vectors."""
    bases, patterns = {_base(each.file) for each in read}, {pattern_of(each.file) for each in read}
    endings = {each.file.suffix for each in read}
    companions = {file.suffix for file in left_out if _base(file) in bases} - endings  # pictures, or copies
    first = max(read, key=lambda reader: reader.dim or 0)
    lines = rf"(?:^.{{0,80}}?(?:[0-9]+\.[0-9eE+-]++[ \t,;\]]*+-?){{{min(first.dim or 1, 16)}}}.*\n){{2}}"
    keyed = rf'"{re.escape(first.vector or "vector")}"\s*:\s*\[\s*-?[0-9]+\.'
    for file in (file for file in left_out if file.size):
        if file.suffix in _UNREAD and _base(file) not in bases and not _MODEL.search(file.stem):
            yield file
        elif file.suffix in companions:
            continue
        elif pattern_of(file) in patterns or posixpath.splitext(file.stem)[1] in endings - {""}:
            yield file
        elif file.suffix in ("", ".txt", ".json") or (file.suffix in endings and first.is_text):
            with reading(file.name), file.stream() as source:
                text = source.read(1 << 18)
            if re.search((keyed if format_of(file) == "JSON" else lines).encode(), text, re.M):
                yield file


def refuse_set_apart(folder: Found, holds_rows: Callable[[File], object]) -> None:
    for file in filter(holds_rows, folder.set_apart):
        raise BadRequest(
            f"{file.name} is in a folder whose name starts with '_', so it may or may not be meant; "
            f"rename that folder, or {_NAME_THEM}"
        )


def one_set(folder: Found, readers: Sequence[Reader], named: str | None) -> list[Reader]:
    """Tables join whatever their names, as their columns say what they hold. Arrays must be one series."""
    tables = {_base(file) for file in folder.files if file.suffix in _TABLE_ENDINGS}
    codes = any(re.search("[0-9]", reader.file.stem) for reader in readers)
    has_splits = any(file.stem == "dataset_dict" for file in folder.files)  # Hugging Face's, a folder each
    sets: dict[object, list[Reader]] = defaultdict(list)
    for reader in readers:
        file, kind = reader.file, format_of(reader.file)
        variants = _variants(file.name.removeprefix(folder.name))
        series = kind == "arrays" and _base(file) not in tables and _series(file, codes)
        sets[kind, series, has_splits and file.folder, *variants].append(reader)
    choices = [each for each in sets.values() if any(reader.rows for reader in each)]
    if len(choices) < 2:
        return list(readers)
    firsts = [each[0].file for each in choices]
    ways = zip(*((posixpath.basename(f.folder), f.unnumbered, f.stem, f.name) for f in firsts), strict=True)
    names = next(names for names in ways if len(set(names)) == len(names))
    if named not in names:
        other_way = "" if choices[0][0].vector else ", or name one with --vector-column"
        raise BadRequest(
            f"{folder.name} holds more than one set of vectors, such as splits, versions or formats: "
            f"{listed(names)}. Give the paths of those to read{other_way}"
        )
    return choices[names.index(named)]


def check_shards(readers: Sequence[Reader], pool: Executor) -> Iterator[str]:
    """Refuse shards that were saved twice, and yield any doubts. Some names say how many there should be."""
    copies, counted = defaultdict[object, list[str]](list), defaultdict(list)
    bare = [each for each in readers if each.rows > 1 and not ID_NAMES & set(map(str.lower, each.names))]
    for reader, first_rows in zip(bare, pool.map(_first_rows, bare), strict=True):
        copies[first_rows].append(reader.file.name)  # a copy, a link, or the shards joined in one file
    for file in (reader.file for reader in readers):
        copies[f"{file.folder}/{file.stem}"].append(file.name)
        if match := re.fullmatch(r"(.*?)[0-9]+-of-([0-9]+)[^/]*", file.name):
            counted[match[1]].append((int(match[2]), file.name))
    for start, files in counted.items():
        if len(dict(files)) > 1 or len(files) > files[0][0]:
            copies[start] = [*dict(files).values()] if len(dict(files)) > 1 else [name for _, name in files]
        elif len(files) < files[0][0]:
            yield f"{start}* are only {len(files):,} of the {files[0][0]:,} files that their names count"
    if names := next((names for names in copies.values() if len(names) > 1), None):
        raise BadRequest(f"the same rows were saved more than once, as {listed(names, 4)}; {_NAME_THEM}")


def check_versions(shards: Sequence[Shard], pool: Executor) -> Iterator[str]:
    """Refuse other vectors for the same points, and yield any doubts.

    A name with more words than another's is a version of it, unless their points differ. So is a file of as
    many rows under any name, if its points are the same.
    """
    by_words = {_words(each.vectors.file): each for each in shards}
    alike, many = defaultdict[int, dict[str, Shard]](dict), cache(partial(_points, rows=_MANY))
    for words, shard in by_words.items():
        if shard.rows > 1 and len(shard.vectors.file.stem) > 1:
            alike[shard.rows].setdefault(_series(shard.vectors.file, codes=True), shard)
        for at, more in product(range(len(words)), (1, 2, 3)):
            plain = by_words.get(words[:at] + words[at + more :])
            is_version = plain and re.fullmatch(r"[^=]*[^\W\d][^=]*", _SHARD_NUMBER.sub("", words[at]))
            if plain and is_version and not (many(plain) and many(plain).isdisjoint(many(shard))):
                raise _versions(plain, shard)
    for group in (list(each.values()) for each in alike.values() if len(each) > 1):
        first: dict[frozenset[str], Shard] = {}
        for shard, points in zip(group, pool.map(_points, group), strict=True):
            if first.setdefault(points, shard) is not shard and len(points) == _TELLING:
                raise _versions(first[points], shard)
        if len(first) < len(group):
            names = listed([each.name for each in group], 4)
            yield f"{names} have equally many rows, and are read as different points, not as versions"


def _words(file: File) -> tuple[str, ...]:
    return tuple(re.findall(r"[^/]*=[^/]*|[^\W_]+", f"{file.folder}/{file.stem}"))


def _points(shard: Shard, rows: int = _TELLING) -> frozenset[str]:
    """What tells its first points apart: their IDs, or else their most varied text."""
    kinds = {name: reader.kinds[name] for name, reader in shard.columns.items() if name in reader.kinds}
    telling = {name: kind for name, kind in kinds.items() if name.lower() in ID_NAMES}
    telling = telling or {name: kind for name, kind in kinds.items() if kind == "string"}
    columns = next(shard.tables(telling, rows, None)).select(list(telling)).columns if telling else []
    return max((frozenset(map(str, each.drop_null())) for each in columns), key=len, default=frozenset())


def _versions(one: Shard, other: Shard) -> BadRequest:
    names = listed([one.name, other.name])
    return BadRequest(f"{names} may be more than one set of vectors for the same points; {_NAME_THEM}")


def refuse_logged_table(name: str, files: Iterable[File]) -> None:
    with reading(name):
        if kind := logged_table(files):
            raise BadRequest(
                f"it is in a table of {kind}, whose files include deleted and outdated rows; "
                "write the current rows as plain Parquet, or name each file that its log lists"
            )


def logged_table(files: Iterable[File]) -> str | None:
    """The kind of table that any of these files are part of, if it has a log."""
    above = {}
    for file in files:
        folder = re.sub(r"(/[^/=]+=[^/]*)+$", "", file.folder)
        if file.suffix == ".parquet" or file.stem.startswith("part-"):  # Spark streams CSV and JSON too
            while folder.strip("/") and folder not in above:
                above[folder], folder = file.filesystem, posixpath.dirname(folder)
                if re.fullmatch("https?:(//[^/]*)?", folder):  # a site's front page lists no folder above
                    break
    for folder, filesystem in above.items():
        parent, name = posixpath.split(folder)
        has_notes = name == "data" and listing.holds(filesystem, parent, "metadata")
        if has_notes and listing.matches(filesystem, f"{glob.escape(parent)}/metadata/*.metadata.json"):
            return "Iceberg"
        for log, kind in _TABLE_LOGS.items():
            if listing.holds(filesystem, folder, log):
                return kind
    return None


def _first_rows(reader: Reader) -> object:
    """The same for files that begin with the same vectors, unless those repeat, as blanks do."""
    with reading(reader.file.name):
        first = next(in_batches(reader.tables({}, _TELLING), _TELLING), None)
    rows = [str(row.values[:16].to_pylist()) for row in first[VECTOR] if row.is_valid] if first else []
    return hash((reader.vector, *rows)) if len(set(rows)) == _TELLING else reader


def _variants(path: str) -> list[str]:
    """A folder such as split=test becomes an attribute, so its rows can be told apart."""
    return _VARIANT.findall(re.sub(r"[^/]*=[^/]*/|(?<=[a-z])(?=[A-Z][a-z]{3})", " ", path).lower())


def _series(file: File, codes: bool) -> str:
    """The same for files whose paths differ only in shard numbers, or in `codes` such as 0a7f."""
    return _SHARD_NUMBER.sub("", _SHARD_CODE.sub("", _base(file)) if codes or file.partition else _base(file))


def _base(file: File) -> str:
    """The path without any endings."""
    return re.sub(r"(\.[a-z][a-z0-9]*)+$", "", file.place)
