"""Which of the user's files hold the vectors, and which holds the metadata of each."""

import posixpath
import re
from collections import defaultdict
from collections.abc import Callable, Hashable, Sequence

from medoid.client.readers.files import File, PathLike, find_files
from medoid.client.readers.formats import FORMATS, format_of
from medoid.errors import BadRequest
from medoid.rows.batches import listed

_LAION_FOLDERS = ("img_emb", "text_emb")


def lay_out(
    paths: Sequence[PathLike], metadata: Sequence[PathLike], vector_column: str | None
) -> list[tuple[File, File | None]]:
    """Each file of vectors with its metadata file, if any, in the order of `paths`."""
    files, any_folder = _expand(paths, vector_column)
    arrays = [file for file in files if format_of(file) == "arrays"]
    if not arrays:
        if metadata:
            raise BadRequest("--metadata goes with files of bare vectors, such as .npy; none was given")
        return [(file, None) for file in files]
    # A few shards may be picked by name out of a set. A whole folder must match its metadata in full.
    if metadata:
        tables, in_folder = _expand(metadata, vector_column, tables_only=True)
        spare_allowed = in_folder and not any_folder
    else:
        tables, spare_allowed = [file for file in files if format_of(file) != "arrays"], False
        if not tables:
            tables, spare_allowed = _siblings(arrays), not any_folder
    if not tables:
        return [(file, None) for file in arrays]
    return list(zip(arrays, _pair(arrays, tables, spare_allowed), strict=True))


def _expand(
    paths: Sequence[PathLike], vector_column: str | None, tables_only: bool = False
) -> tuple[list[File], bool]:
    found: dict[str, File] = {}
    any_folder = False
    for path in paths:
        files, is_folder = find_files(path)
        if is_folder:
            any_folder = True
            known = [file for file in files if file.suffix in FORMATS]
            tables = _tables(path, [file for file in known if FORMATS[file.suffix] != "arrays"], len(known))
            arrays = [] if tables_only else [file for file in known if FORMATS[file.suffix] == "arrays"]
            files = _one_series(path, arrays, tables, vector_column) + tables
            if not files:
                raise BadRequest(f"{path} holds no file whose name ends in one of {', '.join(FORMATS)}")
        for file in files:
            found.setdefault(file.path, file)
    return list(found.values()), any_folder


def _tables(folder: PathLike, tables: list[File], data_files: int) -> list[File]:
    # Beside other data, a .json file is a note such as dataset_info.json.
    if sum(file.suffix == ".json" for file in tables) < data_files:
        tables = [file for file in tables if file.suffix != ".json"]
    examples = {FORMATS[file.suffix]: file.name for file in reversed(tables)}
    if len(examples) > 1:
        raise BadRequest(
            f"{folder} mixes formats, such as {listed(sorted(examples.values()))}; "
            "name the files to read, for instance with a pattern such as '*.parquet'"
        )
    return tables


def _one_series(folder: PathLike, arrays: list[File], tables: list[File], named: str | None) -> list[File]:
    """Files whose paths differ only in their numbers form a series, as do all with a table of their name."""
    twins = {(table.folder, table.stem) for table in tables}
    series: dict[str, list[File]] = defaultdict(list)
    for file in arrays:
        is_twin = (file.folder, file.stem) in twins
        path = posixpath.join(file.folder, file.stem)
        series[file.suffix if is_twin else re.sub(r"(?<![A-Za-z0-9])[0-9]+|[0-9]+$", "", path)].append(file)
    if len(series) <= 1:
        return arrays
    choices = list(series.values())
    by_folder = len({posixpath.basename(files[0].folder) for files in choices}) == len(choices)
    names = [
        posixpath.basename(files[0].folder) if by_folder else re.sub(r"[_.-]*[0-9]+$", "", files[0].stem)
        for files in choices
    ]
    if names.count(named or "") != 1:
        raise BadRequest(
            f"{folder} holds more than one set of vectors: {listed(names)}. "
            "Name one with --vector-column, or give the paths of those to read"
        )
    return choices[names.index(named or "")]


def _siblings(arrays: list[File]) -> list[File]:
    """Metadata where its writers put it: under the same name, or in LAION's `metadata` folder."""
    filesystems = {}
    for file in arrays:
        parent, name = posixpath.split(file.folder)
        own = posixpath.join(file.folder, file.stem + ".parquet")
        filesystems[posixpath.join(parent, "metadata") if name in _LAION_FOLDERS else own] = file.filesystem
    urls = [
        path if "local" in filesystem.protocol else filesystem.unstrip_protocol(path)
        for path, filesystem in filesystems.items()
        if filesystem.exists(path)
    ]
    return [file for url in urls for file in find_files(url)[0] if file.suffix == ".parquet"]


def _shard(file: File) -> int | None:
    numbers = re.findall(r"[0-9]+", re.sub(r"[-_]of[-_][0-9]+", "", file.stem))
    return int(numbers[-1]) if numbers else None


# Ways to tell which files belong together, the most certain first.
_KEYS: list[Callable[[File], Hashable]] = [
    lambda file: (file.folder, file.stem),
    lambda file: file.stem,
    lambda file: (file.folder, _shard(file)),
    lambda file: (posixpath.dirname(file.folder), _shard(file)),
    _shard,
]


def _pair(arrays: list[File], tables: list[File], spare_allowed: bool) -> list[File]:
    if len(arrays) == len(tables) == 1 and None in (_shard(arrays[0]), _shard(tables[0])):
        return tables
    usable = [key for key in _KEYS if all(len(set(map(key, side))) == len(side) for side in (arrays, tables))]
    key = max(usable, key=lambda key: len(set(map(key, arrays)) & set(map(key, tables))), default=_shard)
    if not set(map(key, arrays)) & set(map(key, tables)):
        key = _shard
    for side in (arrays, tables):
        first: dict[Hashable, File] = {}
        for file in side:
            if first.setdefault(key(file), file) is not file:
                raise BadRequest(
                    f"{first[key(file)].name} and {file.name} cannot be told apart by shard number, "
                    "so vectors cannot be paired with metadata"
                )
    partners = {key(table): table for table in tables}
    for file in arrays:
        if key(file) not in partners:
            raise BadRequest(f"{file.name} has no metadata file with its shard number")
    paired = [partners.pop(key(file)) for file in arrays]
    if partners and not spare_allowed:
        raise BadRequest(f"{next(iter(partners.values())).name} has no file of vectors with its shard number")
    return paired
