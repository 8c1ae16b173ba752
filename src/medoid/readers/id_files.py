"""A list of IDs in files: any file that `--out` writes, or a user's own."""

import os
import re
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from http import HTTPStatus
from itertools import groupby
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.readers import folders, left_out
from medoid.readers.common_schema import refuse_floats_as_text_ids
from medoid.readers.files import File, Found, PathLike, find_files, is_pipe, reading, shown
from medoid.readers.formats import FORMATS, foreign_format, format_of, open_reader
from medoid.readers.json_shapes import BARE
from medoid.readers.lists import lines_of, read_list
from medoid.readers.notes import log
from medoid.readers.reader import Reader
from medoid.readers.table_logs import refuse_logged_table, table_refusal
from medoid.readers.tables.finding import tables_among
from medoid.readers.typed_tables import NO_END, OF_ICEBERG, refuse_cut_streams
from medoid.rows.attributes import Column, is_text
from medoid.rows.columns import ID_NAMES, ID_WORD, PICKS, find_id_column, is_frame_index, is_result, listed
from medoid.rows.ids import cast_ids, refuse_mask
from medoid.rows.schema import ARROW_TYPES, ID, IdType
from medoid.rows.vector_columns import FAULT

_SETTINGS = {("state", ".json"), ("dataset_info", ".json")}  # of a Hugging Face data set
_ONE_WORD_A_LINE = re.compile(rb"(?=.*\w)(?:[^\0- #]++[\r\n]++)++[^\0- ]*+")
# What is saved in place of a list when a download fails, though any text could be IDs.
_STATUS = "|".join(status.phrase for status in HTTPStatus if status >= 400)
_NO_LISTS = {
    r"version https://git-lfs|/annex/objects/": "a pointer of Git LFS or git-annex; fetch the real file",
    r"<(!doctype|\?xml|html\b)|.*</(html|head|body|title|h1|script|error)>": "a web page, and no list",
    rf"HTTP/[0-9.]+ |([0-9]{{3}}\W+)?({_STATUS}|access denied)\W*$": "a server's error, and no list",
    r"""[\[{]\s*(["'{]|$)""": "JSON: a server's error, or a list whose name must end in .json",
    r".*\0": "not UTF-8 text",
    r'([^\n]*[,;\t])?"\$?id"([,;\t]|\n|$)|(\w*[,;\t])*id([,;\t][\w.]+)+(\n|$)|(\w*[,;\t])+id(\n|$)': (
        "a table with a header, whose name must end in .csv"
    ),
}
_PLAIN = {"id", "ids", ID, BARE}  # names that say no more than "the IDs"
_KEPT = re.compile(r"(.+\.)?kept")  # as a job's verdicts have it, and so does an annotation of them


class _List(NamedTuple):
    """One file's."""

    ids: pa.Array
    is_whole: bool = False
    """It may be a job's answer that was written to its end, and so means it if it has no ID."""
    kept: Sequence[tuple[str, str]] = ()
    """Each value in a column of verdicts, after that column's name."""
    column: str = ID
    is_logged: bool = False


def read_ids(
    path: PathLike,
    id_type: IdType,
    id_column: str | None = None,
    attributes: Collection[str] = (),
    imported: Sequence[str] | None = (),
    is_strict: bool = False,
    unstored: Collection[str] = (),
) -> pa.ChunkedArray:
    """The IDs in a file, folder or pattern, in order: a table's ID column, a 1-D array, or lines of text.

    Each chunk is one list: a file, or a run of files whose names differ only in numbers.
    An empty one may be what a failed command has left. A list that surely has no ID gives no chunk.
    `id_column` is the column from which the rows took their IDs, which a list may be named after.
    `attributes` are their other columns, which a list that was cut from the same table has too.
    `imported` are the columns from which a collection's imports took theirs, or None if any may have been.
    If it `is_strict`, no column with another name is taken, since those imports may have left it out.
    `unstored` are the columns that they are known to have left out.
    """
    if is_pipe(path):
        with reading(os.fspath(path)), open(path, encoding="utf-8-sig", newline="") as piped:
            return pa.chunked_array([_from_list(lines_of(piped), id_type)])
    files, others = _lists_at(path)
    if others:
        log.warning(f"left out: {listed(others)}")
    read = {file: _from_file(file, id_type, id_column, attributes, imported, unstored) for file in files}
    _refuse_verdicts(shown(path), list(read.values()))
    for file, each in read.items():
        if each.is_logged and file.name != shown(path):
            raise table_refusal(file, "Iceberg", "name each list to read")
        is_named = imported is None or each.column in imported or each.column.lower() in _PLAIN
        if is_strict and not is_named:
            origin = listed(imported) if imported else "no column"
            raise BadRequest(
                f"{file.name}: the rows' IDs are from {origin}, and {each.column!r} may be others; "
                f"{_advice(attributes)}"
            )
    lists = []
    for _, run in groupby(files, lambda file: file.series):
        if parts := [each.ids for each in map(read.__getitem__, run) if len(each.ids) or not each.is_whole]:
            lists.append(pa.concat_arrays(parts))
    for file in (file for file in files if file.size):  # a device, or a terminal, has no version
        with reading(file.name):
            file.check_unchanged()
    return pa.chunked_array(lists, ARROW_TYPES[id_type])


def list_files(path: PathLike) -> list[File]:
    """Those that `read_ids` reads."""
    return [] if is_pipe(path) else _lists_at(path)[0]


def refuse_other_text(lines: Column) -> None:
    top = "\n".join(line[:4096] for line in lines[:64].to_pylist()).strip()
    for what in (what for start, what in _NO_LISTS.items() if re.match(start, top, re.I | re.S)):
        raise BadRequest(f"it is {what}")


def refuse_rivals(
    reader: Reader,
    name: str,
    id_type: IdType,
    attributes: Collection[str],
    imported: Sequence[str] | None,
    unstored: Collection[str],
    advice: str,
) -> None:
    """Refuse a table if `name` may not be the column with the rows' IDs. The rest is as for `read_ids`."""
    if is_result(reader.names) or (reader.stamp and name == reader.stamp.id_column):
        return
    # A column that is cut out of a struct loses its prefix, and SQL changes a name's case.
    is_own = name.lower() in _PLAIN or name in (imported or ())
    others = {form for each in (*attributes, *unstored) for form in (each.lower(), _leaf(each))}
    if name in attributes or (not is_own and name.lower() in others):
        raise BadRequest(
            f"{name!r} is also an attribute of the rows or their files, and may be no ID; {advice}"
        )
    if imported and name not in imported and name.lower() in ID_NAMES - _PLAIN:
        raise BadRequest(f"the rows' IDs are from {listed(imported)}, and {name!r} may be others; {advice}")
    for other in _rivals(reader, name, id_type, attributes, imported):
        raise BadRequest(f"the IDs could be in {listed([name, other])}; {advice}")


def _advice(attributes: Collection[str]) -> str:
    return f"save the IDs alone, in a .txt file or a column named {ID if 'id' in attributes else 'id'!r}"


def _leaf(name: str) -> str:
    return name.rpartition(".")[2].lower()


def _refuse_verdicts(path: str, lists: Sequence[_List]) -> None:
    """Whoever names a job's verdicts means only one kind of row, however they are cut into files."""
    values = defaultdict(set)
    for name, value in (pair for each in lists for pair in each.kept):
        values[name].add(value.lower())
    for name, seen in values.items():
        if len(seen) > 1 and seen != {"false", "none"}:
            raise BadRequest(
                f"{path}: by its column {name!r}, it lists both the rows that a job kept and those that it "
                "dropped; filter it first, or save the IDs alone"
            )


def _kept(reader: Reader) -> list[tuple[str, str]]:
    """Each pick is meant, whatever an earlier job made of it."""
    if PICKS.issubset(reader.names) or not reader.rows:
        return []
    columns = (name for name in reader.kinds if _KEPT.fullmatch(name))
    values = [(name, str(value)) for name in columns for value in reader.texts(name).unique().to_pylist()]
    return values + [pair for pair in reader.file.partition.items() if _KEPT.fullmatch(pair[0])]


def _from_list(ids: pa.Array, id_type: IdType) -> pa.Array:
    if is_text(ids.type):  # spaces may be part of a string ID, but never of a number
        refuse_other_text(ids)
        ids = ids if id_type == "string" else pc.utf8_trim_whitespace(ids)
        ids = ids.filter(pc.not_equal(ids, ""))
    return cast_ids(ids, id_type)


def _lists_at(path: PathLike) -> tuple[list[File], list[str]]:
    """The files to read, and the names of the others. An ID that is passed over leaks."""
    matches = find_files(path)
    if tables := tables_among(matches, None, None):
        if tables[1:]:
            raise BadRequest(f"{shown(path)} matches several tables; give each as a list of its own")
        for note in tables[0].notes:
            log.warning(note)
        return list(tables[0].pieces), []
    if is_several := matches[0].is_folder or matches[0].name != shown(path):
        refuse_logged_table([file for each in matches for file in each.files], "name each list to read")
    files = [file for each in matches for file in (_lists_in(each) if each.is_folder else each.files)]
    if is_several:
        folders.refuse_missing_shards(files, "name each list to read")
    for each in matches:
        folders.refuse_set_apart(each, _may_hold_ids)
    others = {file.name for each in matches for file in each.files} - {file.name for file in files}
    return files, [*(name for each in matches for name in each.hidden), *sorted(others)]


def _lists_in(folder: Found) -> list[File]:
    files = list(filter(_may_hold_ids, folder.files))
    if not files:
        raise BadRequest(f"{folder.name} holds no table, .npy or .txt file")
    for file in (others := {*folder.files} - {*files}):
        if file.size and not file.is_dead_link and _ONE_WORD_A_LINE.fullmatch(file.head):
            raise BadRequest(f"{file.name} may be a list of IDs; end its name in .txt, or name the lists")
    for file in left_out.named_like_shards([each for each in folder.files if each in others], files):
        raise BadRequest(
            f"{file.name} may be a list of IDs, but its ending is not read; move it, or name the lists"
        )
    folders.refuse_stale_shards(files)
    return [file for file in files if (file.stem, file.suffix) not in _SETTINGS] or files


def _may_hold_ids(file: File) -> bool:
    if file.is_dead_link:
        return file.suffix in (*FORMATS, ".txt")
    is_numbered = re.fullmatch(r"(?!_(started|committed)_).+[0-9]", file.stem) and not file.suffix
    return bool(folders.has_format(file) or file.suffix == ".txt" or foreign_format(file) or is_numbered)


def _is_lone_id(reader: Reader, name: str) -> bool:
    """A frame whose index held the IDs is saved with its one column of labels, and with or without them."""
    refuse_mask(values := reader.texts(name))
    is_named, are_distinct = bool(ID_WORD.search(name)), len(values.unique()) == len(values)
    if len(reader.names) > 1:
        texts = [each for each, kind in reader.kinds.items() if kind == "string"]
        return are_distinct and (is_named or texts == [name])
    # One value under a key such as "error" is what a server answers.
    return name == BARE or is_named or (are_distinct and not (reader.is_text and len(values) == 1))


def _rivals(
    reader: Reader, name: str, id_type: IdType, attributes: Collection[str], imported: Sequence[str] | None
) -> Iterator[str]:
    """A list that was cut from the rows' table may have all its columns, even those that were not kept."""
    is_cut = any(each in attributes or each not in reader.kinds for each in reader.names)  # vectors are not
    for other in (each for each in reader.names if each != name):
        is_named = other.lower() in {*ID_NAMES, "key"} or (is_cut and ID_WORD.search(other))
        fits = reader.kinds.get(other) in ("int64", id_type) and not is_frame_index(other)
        gave_ids = other in (imported or ())
        if gave_ids or ((is_named or imported is None) and fits and other not in attributes):
            values, chosen = reader.texts(other), reader.texts(name)
            if (gave_ids or len(values.unique()) >= len(chosen.unique()) > 0) and not values.equals(chosen):
                yield other


def _from_file(
    file: File,
    id_type: IdType,
    id_column: str | None,
    attributes: Collection[str],
    imported: Sequence[str] | None,
    unstored: Collection[str],
) -> _List:
    kind = format_of(file)
    with reading(file.name):
        if kind == "arrays" and file.suffix != ".npy":
            raise BadRequest("an array of IDs must be a .npy file")
        if kind in ("text", "arrays") or not (kind or foreign_format(file)):
            return _List(_from_list(read_list(file), id_type), kind == "arrays")
        reader = open_reader(file, has_vectors=False, stands_alone=kind != "JSON")
        refuse_cut_streams([reader], "save it again if it is whole")
        if NO_END in reader.notes:
            log.warning(f"{file.name}: {reader.notes[NO_END]}")
        # A misspelt value passes no row of an export, and a table has none before its first commit.
        is_whole = bool(reader.stamp.partitions) if reader.stamp else is_result(reader.names)
        if reader.is_one_object and reader.names[1:] and file.suffix not in (".jsonl", ".ndjson"):
            raise BadRequest(f"it is one object, so its ID may be that of a list in {listed(reader.names)}")
        names = [name for name in reader.names if not is_frame_index(name)]
        name = id_column if id_column in names else find_id_column(names, None)
        if name is None and not names and not reader.rows:
            return _List(cast_ids([], id_type))
        for key in (key for key in file.partition if name is None and key.lower() in ID_NAMES):
            raise BadRequest(f"its IDs may be in its folder's {key!r}; save them in a column named 'id'")
        # The lone column of a CSV file may have no header, and then its name would be a lost ID.
        if name is None and (len(names) != 1 or kind == "CSV" or not _is_lone_id(reader, names[0])):
            raise BadRequest(f"it needs a column named 'id', and has {listed(reader.names)}")
        name = name or names[0]
        if name != id_column and not reader.is_list:  # which has no name of its own
            refuse_rivals(reader, name, id_type, attributes, imported, unstored, _advice(attributes))
        if name not in ("id", ID, BARE, id_column):
            log.info(f"{file.name}: the IDs are taken from its column {name!r}")
        reader.id_type(name)  # refuses IDs that were rounded
        if id_type == "string":
            refuse_floats_as_text_ids(reader, name)
        tables = list(reader.tables({name: "string"}, 1 << 18))
        table = pa.concat_tables(tables) if tables else pa.table({name: pa.array([], pa.string())})
        if FAULT in table.column_names and (row := pc.index(table[FAULT].is_valid(), True).as_py()) >= 0:
            raise BadRequest(f"row {row}: {table[FAULT][row].as_py()}")
        ids, is_own = cast_ids(reader.as_ids(table[name]), id_type), reader.stamp or reader.is_list
        return _List(ids, is_whole, _kept(reader), ID if is_own else name, OF_ICEBERG in reader.notes)
