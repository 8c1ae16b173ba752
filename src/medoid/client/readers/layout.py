"""Which of the user's files hold the vectors, and which holds the metadata of each."""

import posixpath
import re
from collections.abc import Callable, Hashable, Sequence

from medoid.client.readers.files import File, PathLike, find_files, shown
from medoid.client.readers.folders import (
    data_files,
    logged_table,
    missing_shards,
    refuse_logged_table,
    split_folder,
)
from medoid.client.readers.formats import format_of
from medoid.errors import BadRequest
from medoid.rows.batches import listed

_LAION_FOLDERS = ("img_emb", "text_emb")


class Layout:
    def __init__(self, vector_column: str | None = None) -> None:
        self._vector_column = vector_column
        self._seen: list[str] = []
        self._notes: list[str] = []

    def pairs(
        self, paths: Sequence[PathLike], metadata: Sequence[PathLike]
    ) -> list[tuple[File, File | None]]:
        """Each file of vectors with its metadata file, if any, in the order of `paths`."""
        arrays, tables, any_folder = self._expand(paths)
        # A few shards may be picked by name out of a set. A whole folder must match its metadata in full.
        if metadata:
            vectors = arrays or tables
            lists, tables, in_folder = self._expand(metadata, is_metadata=True)
            tables += lists
            taken = {table.key for table in tables}
            arrays, spare_allowed = (
                [file for file in vectors if file.key not in taken],
                in_folder and not any_folder,
            )
        elif arrays and not tables:
            tables, spare_allowed = _siblings(arrays), not any_folder
        else:
            spare_allowed = False
        if not metadata and not (arrays and tables):
            return [(file, None) for file in arrays or tables]
        return list(zip(arrays, _pair(arrays, tables, spare_allowed), strict=True))

    def _expand(
        self, paths: Sequence[PathLike], is_metadata: bool = False
    ) -> tuple[list[File], list[File], bool]:
        """The files of arrays, those of tables, and whether any path is a folder."""
        arrays: list[File] = []
        tables: list[File] = []
        named: list[File] = []
        any_folder = False
        for path in paths:
            matches = find_files(path)
            if [(found.name, found.is_folder) for found in matches] == [(shown(path), False)]:
                named += matches[0].files
            else:
                refuse_logged_table(shown(path), (file for found in matches for file in found.files))
            for found in matches:
                any_folder |= found.is_folder
                if found.is_folder and is_metadata:
                    files = data_files(found)
                    tables += [file for file in files if format_of(file) != "arrays"] or files
                    continue
                self._seen += [*(file.name for file in found.files), *found.hidden]
                if found.is_folder:
                    self._notes += missing_shards(found)
                    own_arrays, own_tables = split_folder(found, self._vector_column)
                    arrays, tables = arrays + own_arrays, tables + own_tables
                else:
                    (arrays if format_of(found.files[0]) == "arrays" else tables).append(found.files[0])
        if kind := logged_table(named):
            self._notes.append(f"files of a table of {kind} are read as named; its log of deletions is not")
        return _once(arrays), _once(tables), any_folder

    def notes(self, used: Sequence[File]) -> list[str]:
        names = {file.name for file in used}
        left_out = [name for name in dict.fromkeys(self._seen) if name not in names]
        left_out.sort(key=lambda name: not re.search(r"(?i)\.(np[yz]|parquet|arrow|[ct]sv|json.?|txt)", name))
        return self._notes + ([f"left out: {listed(left_out)}"] if left_out else [])


def _once(files: list[File]) -> list[File]:
    return list({file.key: file for file in files}.values())


def _siblings(arrays: list[File]) -> list[File]:
    """Metadata where its writers put it: under the same name, or in LAION's `metadata` folder."""
    filesystems = {}
    for file in arrays:
        if file.place != file.path:  # a signature is good for one file only
            continue
        parent, name = posixpath.split(file.folder)
        own = posixpath.join(file.folder, file.stem + ".parquet")
        filesystems[posixpath.join(parent, "metadata") if name in _LAION_FOLDERS else own] = file.filesystem
    urls = [
        path if "local" in filesystem.protocol else filesystem.unstrip_protocol(path)
        for path, filesystem in filesystems.items()
        if filesystem.exists(path)
    ]
    return [file for url in urls for file in find_files(url)[0].files if file.suffix == ".parquet"]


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
