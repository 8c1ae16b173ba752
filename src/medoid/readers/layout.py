"""Which of the user's files hold the vectors, and which holds the metadata of each."""

import glob
import posixpath
import re
from collections import Counter
from collections.abc import Callable, Hashable, Sequence
from concurrent.futures import Executor
from functools import partial
from itertools import chain, compress, count
from typing import Any

from medoid.api.export import MARKER, UNFINISHED
from medoid.errors import BadRequest
from medoid.readers import entry_tables, folders, left_out, listing
from medoid.readers.common_schema import common_id_column
from medoid.readers.files import (
    File,
    Found,
    PathLike,
    UrlToFs,
    find_matches,
    found_at,
    name_of,
    reading,
    search_for,
    shown,
    turn_at,
)
from medoid.readers.formats import FORMATS, Open, format_of
from medoid.readers.json_rows import is_json
from medoid.readers.options import ReadOptions
from medoid.readers.reader import Reader
from medoid.readers.shard import Shard
from medoid.readers.table_logs import refuse_logged_table, table_refusal
from medoid.readers.tables.finding import tables_among
from medoid.readers.tables.objects import InPython, table_of
from medoid.readers.tables.table import LOST_INDEX, Piece, Table
from medoid.readers.typed_tables import OF_ICEBERG, refuse_cut_streams
from medoid.rows.columns import ID_NAMES, listed
from medoid.rows.vector_columns import FEW, VECTOR_WORD, NoVectors

_LISTS_OF_IDS = [f"{name}.{kind}" for name in ("ids", "filenames") for kind in ("txt", "npy", "csv", "json")]
_LAION_FOLDERS = ("img_emb", "text_emb")
_NO_FILE = f"holds no file of rows whose name ends in one of {', '.join(FORMATS)}"
_GO_ON = "add --as-given to read the files as they are"
Paths = Sequence[PathLike]


class Layout:
    """`shards` are in the order of `paths`. Whatever was named must be read; a folder may hold more."""

    def __init__(
        self,
        paths: Paths,
        metadata: Paths,
        options: ReadOptions,
        pool: Executor,
        confinement: UrlToFs | None,
        has_vectors: bool = True,
    ) -> None:
        self.notes: list[str] = []
        self._pool, self._named = pool, options.vector_column
        kept = None if options.attributes is None else tuple(options.attributes)
        self._attempt = Open(self._named, has_vectors, not has_vectors, kept)
        self._tables: dict[File, Reader | BadRequest] = {}
        self.one_by_one, self._doubted = set[File](), list[File]()
        self.tables: list[Table] = []
        self.listed: list[File] = []
        """All the files in the tables' folders."""
        if objects := [each for each in paths if isinstance(each, InPython)]:
            if len(paths) > 1:
                raise BadRequest("give one table or data set at a time")
            self.tables += filter(None, [table_of(objects[0], options.table_version)])
            self._take_pieces(options, metadata, [] if self.tables else _pieces_of(objects[0], options))
            return
        # fsspec gives each thread a filesystem of its own, on which the same file would be another.
        each_of: Any = pool.map if confinement else map
        searches = list(each_of(partial(search_for, confinement=confinement), named := [*paths, *metadata]))
        by_path = list(pool.map(self._find, named, searches))
        found, given = (list(chain(*own)) for own in (by_path[: len(paths)], by_path[len(paths) :]))
        self.tables = tables_among(found, options.table_version, confinement, options.as_given)
        if self.tables or options.table_version is not None:
            self.listed = [file for each in found for file in each.files]
            self._take_pieces(options, metadata, [])
            return
        doubted = [] if options.as_given else self._doubted
        if not options.as_given:
            refuse_logged_table(
                [file for each in found + given for file in each.files], _GO_ON, self.one_by_one
            )
        for file in (file for each in found for file in each.files if file.place.endswith("/" + MARKER)):
            raise BadRequest(f"{file.name} says that {UNFINISHED}")
        self._folders = [each for each in found if each.is_folder]
        self._by_name = {each.files[0] for each in found if not each.is_folder}
        tables = [file for each in given for file in _metadata_in(each)]
        files = _without([file for each in found for file in each.files], tables)
        each_of = map if all(file.is_local for file in files) else pool.map  # a name may not tell the format
        readable = list(compress(files, each_of(self._is_readable, files)))
        self._opened = dict(zip(readable, pool.map(self._attempt, readable), strict=True))
        holders = self._holders() if has_vectors else self._entry_tables(options.id_column)
        readers = self._one_set([each for each in holders if each.is_array] or holders)
        taken = [each.file for each in readers]
        if readers and readers[0].is_array and not tables:
            tables = self._tables_for(readers, holders, files) or _siblings(taken, pool)
            if not (tables or self._folders or readers[1:] or options.id_from_path is not None):
                tables = self._list_beside(readers[0], pool)
        used = {*taken, *tables} if taken else set()
        for each in found:
            if used.isdisjoint(each.files) and (each.is_folder or not taken):
                raise self._why_not(each.files, f"{each.name} {_NO_FILE}")
        # A few shards may be picked by name out of a set. A whole folder must match its metadata in full.
        spare_allowed = not self._folders and any(file not in self._by_name for file in tables)
        spare_allowed &= not given or any(each.is_folder for each in given)
        paired = _pair(taken, tables, spare_allowed) if tables else []
        partners = map(_sound, self._as_metadata(paired)) if paired else [None] * len(readers)
        self.shards = list(map(Shard, readers, partners))
        for reader in (each for shard in self.shards for each in shard.readers):
            if OF_ICEBERG in reader.notes and not options.as_given:
                raise table_refusal(reader.file, "Iceberg", _GO_ON)
        for inside in (set(folder.files) for folder in self._folders):
            own = [shard for shard in self.shards if shard.rows and shard.vectors.file in inside]
            self.notes += folders.check_versions(own, options.id_column, pool)
        for each in found:
            folders.refuse_set_apart(each, partial(self._holds_rows, used, readers))
        if not options.is_share and not (len(taken) == 1 and taken[0] in self.one_by_one):
            folders.refuse_missing_shards(list({*taken} & {*doubted}), _GO_ON)
        refuse_cut_streams([] if options.as_given else readers, _GO_ON)
        self.notes += filter(None, [folders.shortfall(folders.with_counted_folders(taken))])
        hidden = [name for each in found + given for name in each.hidden]
        self._leave_out(_without(files, taken + paired), readers, hidden)

    def _take_pieces(self, options: ReadOptions, metadata: Paths, loose: list[Piece]) -> None:
        """A table says itself which files are its rows, so none of the rules for folders apply."""
        if options.table_version is not None and len(self.tables) != 1:
            raise BadRequest("--table-version goes with one table of Lance, Delta or Iceberg")
        if metadata or options.id_from_path is not None:
            raise BadRequest(
                "--metadata and --id-from-path do not apply to a table, whose rows move between its files; "
                "it needs a column of IDs"
            )
        pieces = [*loose, *(piece for table in self.tables for piece in table.pieces)]
        opened = list(self._pool.map(self._attempt, pieces))
        self.shards = [Shard(_sound(each), None) for each in opened]
        self.notes += [note for table in self.tables for note in table.notes]
        filled = [shard for shard in self.shards if shard.rows]
        if options.row_numbers and common_id_column(filled, options.id_column) is None:
            self._number_rows(options.as_given)

    def _number_rows(self, as_given: bool) -> None:
        """So that they name the same rows of what the library reads."""
        lost = [each.lost_index for each in self.tables]
        lost += [each.vectors.notes.get(LOST_INDEX) for each in self.shards]
        for name in filter(None, [] if as_given else lost):
            raise BadRequest(
                f"pandas' index {name!r} was saved only as a range, which may no longer fit the rows. "
                "Save it as a column, with reset_index(), or number the rows with --as-given"
            )
        shards, places = self.shards, count()
        self.shards = [] if self.tables else shards
        for table in self.tables:
            own = [shards[next(places)] for _ in table.pieces]
            self.shards += [own[at] for at in table.scanned] or own

    def _is_readable(self, file: File) -> bool:
        return file in self._by_name or folders.has_format(file)

    def _as_metadata(self, files: list[File]) -> list[Reader | BadRequest]:
        new = [file for file in files if file not in self._tables]
        attempt = Open(has_vectors=False, attributes=self._attempt.attributes)
        self._tables.update(zip(new, self._pool.map(attempt, new), strict=True))
        return [self._tables[file] for file in files]

    def _find(self, path: PathLike, search: Callable[[], list[Found]]) -> list[Found]:
        """A shell may have named files on this machine, but a URL that is named is meant."""
        found = search()
        is_named = found[0].name == shown(path) and not found[0].is_folder
        self.one_by_one.update(found[0].files if is_named else ())
        self._doubted += [file for each in found for file in each.files if file.is_local or not is_named]
        return found

    def _holds_rows(self, used: set[File], read: list[Reader], file: File) -> bool:
        """Whether a file that is not used has rows like those that are read, or may have."""
        if file in used:
            return False
        reader = self._attempt(file) if folders.has_format(file) else None
        if isinstance(reader, Reader):
            return reader.dim in {each.dim for each in read if each.rows}
        return any(left_out.lost_shards({file: reader}, read))

    def _why_not(self, files: list[File], otherwise: str) -> BadRequest:
        """The largest of the files is most likely the one that was meant."""
        errors = (self._opened.get(file) for file in sorted(files, key=lambda file: -file.size))
        return next((error for error in errors if isinstance(error, BadRequest)), BadRequest(otherwise))

    def _holders(self) -> list[Reader]:
        """The files with vectors, less those whose numbers are settings or coordinates beside the rows."""
        readers = [each for each in self._opened.values() if isinstance(each, Reader)]
        numbers = Counter[tuple[int, bool]]()
        for reader in readers:
            numbers[reader.dim or 0, reader.is_one_vector] += reader.rows * (reader.dim or 0)
        dim, are_single = max(numbers, key=numbers.__getitem__, default=(0, False))
        main = [each for each in readers if (each.dim or 0, each.is_one_vector) == (dim, are_single)]
        patterns = {(folders.pattern_of(each.file), each.file.suffix) for each in main}
        columns, endings = {each.vector for each in main} - {None}, {each.file.suffix for each in main}

        def belongs(reader: Reader) -> bool:
            file = reader.file
            if file in self._by_name or (folders.pattern_of(file), file.suffix) in patterns:
                return True
            if not reader.dim:
                return file.suffix in endings
            if reader.is_one_vector or file.suffix == ".json":
                return reader.dim == dim and (reader.vector in columns or not reader.is_one_vector)
            return reader.dim > min(FEW, dim - 1) or reader.vector in columns

        return self._unless_damaged(list(filter(belongs, readers)), endings)

    def _entry_tables(self, id_column: str | None) -> list[Reader]:
        """The files with IDs and values."""
        tables = [each for each in self._opened.values() if isinstance(each, Reader)]
        refusals = entry_tables.without_entries(tables, id_column)
        self._opened |= {table.file: why for table, why in refusals.items()}
        tables = [each for each in tables if each not in refusals]
        return self._unless_damaged(tables, {each.file.suffix for each in tables if each.rows})

    def _unless_damaged(self, holders: list[Reader], endings: set[str]) -> list[Reader]:
        has_arrays = any(each.is_array for each in holders)
        for file, error in self._opened.items():
            if isinstance(error, BadRequest) and not (has_arrays and format_of(file) != "arrays"):
                # Notes and logs need not be sound tables. Any that look like rows are refused later.
                is_note = format_of(file) in ("CSV", "JSON") and file.suffix not in endings
                is_note = (
                    is_note or isinstance(error, NoVectors) or (file.suffix == ".json" and is_json(file))
                )
                if file in self._by_name or not is_note:
                    raise error
        return holders

    def _one_set(self, readers: list[Reader]) -> list[Reader]:
        chosen = set(self._by_name)
        for folder in self._folders:
            inside = set(folder.files)
            own = folders.one_set(folder, [each for each in readers if each.file in inside], self._named)
            folders.check_shards(own, self._pool)
            chosen |= {each.file for each in own}
        return [each for each in readers if each.file in chosen]

    def _tables_for(self, arrays: list[Reader], holders: list[Reader], files: list[File]) -> list[File]:
        """The tables that may be metadata; else the lists of IDs."""
        stems, counts = {each.file.stem for each in arrays}, {each.rows for each in arrays if each.rows}
        for table in (each for each in holders if not each.is_array):
            is_alike = table.dim == arrays[0].dim or VECTOR_WORD.search(table.vector or "")
            if table.rows and is_alike and table.file.stem not in stems:
                raise BadRequest(
                    f"{table.file.name} has vectors of its own in {table.vector!r}, so it may be more rows, "
                    f"or the metadata of {arrays[0].file.name}; choose with --vector-column or --metadata"
                )

        def is_meant(file: File) -> bool:
            return file in self._by_name or (file.stem in stems and file.suffix != ".json")

        def may_match(file: File) -> bool:
            """One with a row too few must be refused, but a few lines of statistics are no metadata."""
            if isinstance(table := self._tables[file], BadRequest):
                return file.suffix != ".json"
            if file.suffix == ".json":
                return table.rows in counts - {1} and not table.is_list
            return 2 * table.rows >= min(counts, default=0)

        tables = [file for file in self._opened if format_of(file) != "arrays"]
        self._as_metadata([file for file in tables if not is_meant(file)])
        tables = [file for file in tables if is_meant(file) or may_match(file)]
        lists = [file for file in files if file.unnumbered.lower() in ID_NAMES and format_of(file)]
        chosen = [file for file in tables if file.suffix != ".json"]
        guessed = self._as_metadata([file for file in chosen if file.stem not in stems])
        _refuse_other_order(
            guessed, self._as_metadata([file for file in lists if guessed and file not in chosen][:1])
        )
        return chosen or lists or tables

    def _list_beside(self, array: Reader, pool: Executor) -> list[File]:
        """The IDs of an array that was named. A list of another length is of some other array."""
        if (file := array.file).place != file.path or listing.is_web(file.filesystem):
            return []
        paths = [posixpath.join(file.folder, name) for name in _LISTS_OF_IDS]
        found = [it for each in chain(*pool.map(_sibling, paths, [file] * len(paths))) for it in each.files]
        lists = zip(found, self._as_metadata(found), strict=True)
        return [
            it for it, read in lists if isinstance(read, Reader) and read.rows == array.rows and it != file
        ][:1]

    def _leave_out(self, files: list[File], readers: list[Reader], hidden: list[str]) -> None:
        unread = {file: why for file in files if not isinstance(why := self._opened.get(file), Reader)}
        for file in left_out.lost_shards(unread, readers):
            raise self._why_not(
                [file],
                f"{file.name} may hold rows, but its ending is not read; move it, or name the files to read",
            )
        # The rarest endings come first, so that a crowd of pictures hides no other kind.
        counts = Counter(file.suffix for file in files)
        files = sorted(files, key=lambda file: (counts[file.suffix], file.suffix not in FORMATS))
        names = [file.name for file in files]
        if names := names + list(dict.fromkeys(hidden)):
            self.notes.append(f"left out: {listed(names)}")


def _sound(opened: Reader | BadRequest) -> Reader:
    if isinstance(opened, BadRequest):
        raise opened
    return opened


def _refuse_other_order(tables: list[Reader | BadRequest], lists: list[Reader | BadRequest]) -> None:
    """Only their lengths say that these tables are metadata. A list of IDs may show the vectors' order."""
    sound = [each for each in tables if isinstance(each, Reader)]
    doubts = {table: "is an export, in an order of its own" for table in sound if table.stamp}
    for table, other in zip(sound, lists, strict=False):
        if isinstance(other, Reader) and other.names == ["id"]:
            order = other.texts("id")
            for name in (name for name in table.kinds if name.lower() in ID_NAMES):
                ids = table.texts(name).cast(order.type)
                if not ids.equals(order) and ids.sort().equals(order.sort()):
                    doubts[table] = f"has the IDs of {other.file.name} in another order"
    for table, doubt in doubts.items():
        raise BadRequest(
            f"{table.file.name} {doubt}, so its rows may not go with the vectors; move it, or name the "
            "metadata with --metadata"
        )


def _without(files: list[File], others: list[File]) -> list[File]:
    """A file that was given twice takes its last place, where its rows win."""
    unwanted, places = set(others), {file: place for place, file in enumerate(files)}
    return [file for file in sorted(places, key=places.__getitem__) if file not in unwanted]


def _metadata_in(found: Found) -> list[File]:
    if not found.is_folder:
        return found.files
    for kinds in ({"Parquet", "Arrow", "CSV"}, {"JSON"}, {"arrays"}):
        if files := [file for file in found.files if folders.has_format(file) and format_of(file) in kinds]:
            return files
    raise BadRequest(f"{found.name} {_NO_FILE}")


def _siblings(arrays: list[File], pool: Executor) -> list[File]:
    """Metadata where its writers put it: under the same name, or in LAION's `metadata` folder."""
    beside = {}
    for file in arrays:
        if file.place != file.path:  # a signature is good for one file only
            continue
        parent, name = posixpath.split(file.folder)
        own = posixpath.join(file.folder, listing.quoted(file.filesystem, file.stem) + ".parquet")
        beside[posixpath.join(parent, "metadata") if name in _LAION_FOLDERS else own] = file
    found = chain(*pool.map(_sibling, beside, beside.values()))
    return [file for each in found for file in each.files if file.suffix == ".parquet"]


def _sibling(path: str, array: File) -> list[Found]:
    filesystem = array.filesystem
    with reading(name_of(filesystem, path)), turn_at(filesystem):
        if listing.is_web(filesystem) and not path.endswith(".parquet"):  # there a folder is a page
            is_there = listing.is_there(filesystem, f"{path}/")
            return find_matches(filesystem, f"{glob.escape(path)}/*.parquet") if is_there else []
        return (
            [found_at(filesystem, path, array.keys)] if listing.is_there(filesystem, path, array.keys) else []
        )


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
                    "so vectors cannot be paired with metadata; name the files, or the tables with --metadata"
                )
    partners = {key(table): table for table in tables}
    for file in arrays:
        if key(file) not in partners:
            raise BadRequest(f"{file.name} has no metadata file with its shard number")
    paired = [partners.pop(key(file)) for file in arrays]
    if partners and not spare_allowed:
        raise BadRequest(f"{next(iter(partners.values())).name} has no file of vectors with its shard number")
    return paired


def _pieces_of(given: InPython, options: ReadOptions) -> list[Piece]:
    from medoid.readers import data_sets  # slow to import

    if not options.as_given:
        data_sets.refuse_tables_files(given.value, _GO_ON)
    return data_sets.pieces_of(given.value, given)
