"""Which files of a folder are read. Every other is named as left out, or refused if it may hold rows."""

import glob
import posixpath
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import chain

from medoid.client.readers.files import File, Found, reading
from medoid.client.readers.formats import FORMATS, format_of
from medoid.errors import BadRequest
from medoid.rows.batches import ID_NAMES, listed

_NAME_THEM = "name the files to read, for instance with a pattern such as '*.parquet'"
# These keep the files of deleted and rewritten rows, and only their log says which files count.
_TABLE_LOGS = {
    "_delta_log": "Delta",
    ".hoodie": "Hudi",
    "_spark_metadata": "Spark streaming",
}
_NO_ROWS = re.compile(
    r"\.(md|rst|txt|log|html?|pdf|ya?ml|toml|ini|cfg|py|ipynb|sh|crc|md5|sha[0-9]*|lock|dvc"
    r"|jpe?g|png|gif|webp|bmp|tiff?|svg|mp[34]|wav|flac|ogg|webm|tar|index|faiss)$|^[^.0-9]+$"
)
_BARE_ENDING = re.compile(r"(\.c?[0-9]+|\.gzip|\.snappy)?")
_LIST_OF_NUMBERS = re.compile(rb"\[(\s*-?[0-9][0-9.eE+-]*\s*,){3}")
_FRACTIONS = re.compile(rb"(-?[0-9]*\.[0-9][0-9eE+-]*[ \t,;]+){4}")
_VERSION = re.compile(r"(?i)(?<![a-z])(?:epoch|layer|ckpt|checkpoint|version|v)[_-]?[0-9]+(?![a-z0-9])")
_LIST_HEADER = re.compile(rb"'descr': '.[iubUSO].*'shape': \([0-9]+,\)")
_SHARD_NUMBER = re.compile(
    r"(?i)(?<![a-z0-9])(rank|gpu|worker|node|proc|shard|part|batch|chunk|block|split|step)?[0-9]+|[0-9]+$"
)
_SHARD_CODE = re.compile(r"(?i)=[^/]*|(?<![a-z0-9])([0-9a-f-]{8,}(?![a-z0-9])|[0-9a-f]+$)")


def data_files(folder: Found, of_ids: bool = False) -> list[File]:
    """The files that hold rows or metadata, with tables in one format only."""
    files = [file for file in folder.files if (of_ids and _is_id_list(file)) or _is_read(file)]
    if of_ids and files:  # an ID that is passed over leaks, so whatever may hold some is read
        return [file for file in files if file.stem not in ("state", "dataset_info")] or files
    lists = [file for file in files if file.suffix != ".json" or _has_numbers(file)]
    files = lists or files  # beside other data, a .json file without vectors is a note
    if not files:
        raise BadRequest(f"{folder.name} holds no file whose name ends in one of {', '.join(FORMATS)}")
    for (_, stem, _), count in Counter((file.folder, file.stem, file.suffix) for file in files).items():
        if count > 1:
            raise BadRequest(f"{folder.name} holds {stem!r} both compressed and not; {_NAME_THEM}")
    examples = {format_of(file): file.name for file in reversed(files) if format_of(file) != "arrays"}
    if len(examples) > 1:
        raise BadRequest(
            f"{folder.name} mixes formats, such as {listed(sorted(examples.values()))}; {_NAME_THEM}"
        )
    return files


def split_folder(folder: Found, named: str | None) -> tuple[list[File], list[File]]:
    """Its files of bare vectors, and its tables, which are their metadata if there are both."""
    files = data_files(folder)
    tables = [file for file in files if format_of(file) != "arrays"]
    arrays = [file for file in files if format_of(file) == "arrays"]
    series = _series(arrays, tables)
    if len(series) > 1:  # beside the vectors, 1-D arrays of integers or text are IDs or labels
        series = [files for files in series if not _LIST_HEADER.search(files[0].head[:128])] or series
    arrays = _named_series(folder, series, named) if len(series) > 1 else [*chain(*series)]
    if arrays and not tables:
        lists = [file for file in folder.files if file.suffix in (".npy", ".txt", ".json")]
        tables = [file for file in lists if file.unnumbered.lower() in ID_NAMES]
    return arrays, tables


def missing_shards(folder: Found) -> Iterator[str]:
    """Names such as train-00002-of-00003 say how many files there should be."""
    counts = Counter(
        (posixpath.dirname(file.name), match[1], int(match[2]), file.suffix)
        for file in folder.files
        if (match := re.fullmatch(r"(.*?)[0-9]+-of-([0-9]+).*", file.stem))
    )
    for (place, start, expected, _), count in counts.items():
        if count < expected:
            yield f"{place}/{start}* are only {count:,} of the {expected:,} files that their names count"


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
        if file.suffix == ".parquet" and "http" not in file.filesystem.protocol:
            while folder.strip("/") and folder not in above:
                above[folder], folder = file.filesystem, posixpath.dirname(folder)
    for folder, filesystem in above.items():
        parent, name = posixpath.split(folder)
        if name == "data" and filesystem.glob(f"{glob.escape(parent)}/metadata/*.metadata.json"):
            return "Iceberg"
        for log, kind in _TABLE_LOGS.items():
            if filesystem.exists(f"{folder}/{log}"):
                return kind
    return None


def _series(arrays: list[File], tables: list[File]) -> list[list[File]]:
    """Files whose paths differ only in shard numbers form a series, as do all with a table of their name."""
    twins = {(table.folder, table.stem) for table in tables}
    has_digits = any(re.search("[0-9]", file.stem) for file in arrays)
    series: dict[str, list[File]] = defaultdict(list)
    for file in arrays:
        path = posixpath.join(file.folder, file.stem)
        versions = "".join(_VERSION.findall(path))  # these count embeddings of the same points, not shards
        path = versions + _SHARD_NUMBER.sub(
            "", _SHARD_CODE.sub("", path) if has_digits or file.partition else path
        )
        series[file.suffix if (file.folder, file.stem) in twins else path].append(file)
    return list(series.values())


def _named_series(folder: Found, choices: list[list[File]], named: str | None) -> list[File]:
    by_folder = len({posixpath.basename(files[0].folder) for files in choices}) == len(choices)
    names = [posixpath.basename(files[0].folder) if by_folder else files[0].unnumbered for files in choices]
    if len(set(names)) < len(names):
        names = [files[0].stem for files in choices]
    if named is None or names.count(named) != 1:
        raise BadRequest(
            f"{folder.name} holds more than one set of vectors: {listed(names)}. Name one with "
            "--vector-column, or give the paths of those to read"
        )
    return choices[names.index(named)]


def _is_read(file: File) -> bool:
    name = posixpath.basename(file.place).lower()
    if re.fullmatch(r"cache-[0-9a-f]{16}.*\.arrow", name):  # what Hugging Face's `map` leaves behind
        return False
    if file.suffix in FORMATS:
        return True
    if not file.size or name.startswith("_"):
        return False
    if _BARE_ENDING.fullmatch(file.suffix) and format_of(file):
        return True
    if _NO_ROWS.search(name) and not (file.suffix in ("", ".txt") and _FRACTIONS.search(file.head)):
        return False
    raise BadRequest(
        f"{file.name} may hold rows, but its name's ending is not one that is read; move it, or {_NAME_THEM}"
    )


def _is_id_list(file: File) -> bool:
    """Text, such as ids.txt or the part-00000 that Spark writes."""
    return file.suffix == ".txt" or (not file.suffix and re.match(r"[^_].*[0-9]", file.stem) is not None)


def _has_numbers(file: File) -> bool:
    with reading(file.name), file.stream() as source:
        return _LIST_OF_NUMBERS.search(source.read(1 << 20)) is not None
