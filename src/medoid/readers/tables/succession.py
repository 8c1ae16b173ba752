"""Whether a table is one that the collection has rows of, so that its import deletes those that it lacks.

A followed table is a place and a column of IDs. Its history says whether it is still the same table.
"""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from medoid.api.tables import TableImport, TableInfo
from medoid.errors import BadRequest
from medoid.readers.files import File
from medoid.readers.known import Known, digest, marks_of, place_key
from medoid.readers.options import ReadOptions
from medoid.readers.shard import Shard
from medoid.readers.tables.parquet_rows import ParquetRows
from medoid.readers.tables.table import Table


class Following(NamedTuple):
    planned: TableImport
    notes: list[str]
    replaces: bool
    """Without `--replace` it would delete other rows, or be refused."""


def import_of(
    table: Table,
    own: TableInfo,
    columns: Collection[str],
    earlier: Sequence[TableInfo],
    unfinished: Sequence[TableInfo],
    may_replace: bool,
    as_given: bool,
    may_doubt: bool,
) -> Following:
    """`own` has no key yet. Unless it `may_doubt`, a coordinator of release 0.7.0 may commit the import."""
    # A column that the table no longer has may have been renamed.
    alike = [each for each in earlier if each.id_column == own.id_column or each.id_column not in columns]
    here = [each for each in alike if each.is_beside(own)]
    continues = {each.key: table.continues(each.table.version, each.signs) for each in here}
    followed = [each for each in here if continues[each.key] is not False]
    same = [each for each in followed if continues[each.key] and each.id_column == own.id_column]
    doubted = [] if same else [each for each in here[-1:] if continues[each.key] is None] or followed[-1:]
    if doubted and not may_doubt and (continues[doubted[0].key] or table.may_be_copy_of(doubted[0])):
        same, doubted = doubted, []
    elsewhere = (each for each in alike if each.table.kind == own.table.kind and not each.is_beside(own))
    moved = [] if same or doubted else list(filter(table.may_be_copy_of, elsewhere))[-1:]
    notes, replaces = [], may_replace and here + moved != same
    if replaces:
        same, doubted = here + moved, []
    elif (moved and not as_given) or (doubted and not may_doubt):
        raise BadRequest(
            f"{own.table.location} may or may not be the table of which the collection has "
            f"{(moved or doubted)[0].table}. If it is, add --replace, which deletes the rows of that one "
            "that it lacks" + ". If not, add --as-given" * bool(moved)
        )
    elif here and not (same or doubted):
        notes.append(
            f"the rows of another table that was at {own.table.location} stay; --replace would delete them"
        )
    *joins, key = [each.key for each in same or doubted] or [_first_key(table, own, earlier, unfinished)]
    last = next((each.state for each in reversed(earlier) if each.may_precede(own)), "")
    return Following(TableImport(replace(own, key=key), joins, "", last, bool(doubted)), notes, replaces)


def _first_key(
    table: Table, own: TableInfo, earlier: Sequence[TableInfo], unfinished: Sequence[TableInfo]
) -> str:
    """That of a first import which is still open, so that this one resumes or outdates it."""
    taken = {each.key for each in earlier}
    for each in unfinished:
        is_rival = each.key not in taken and each.may_precede(own)
        if is_rival and table.continues(each.table.version, each.signs):
            return each.key
    key = digest([own.table.location, own.id_column, own.signs[-1]])
    while key in taken:
        key = digest(key)
    return key


def as_addition(
    planned: TableImport, known: Sequence[Mapping[str, str]], written: str, earlier: Sequence[TableInfo]
) -> TableImport | None:
    """If the `known` pieces are all that the collection has of the table, only the others need be read."""
    pieces = digest_of_pieces(known)
    own = planned.new.key, pieces, written
    is_whole = any((each.key, each.pieces, each.written or written) == own for each in earlier)
    return replace(planned, adds_to=pieces, is_doubted=False) if is_whole and not planned.joins else None


def mark_of(table: TableInfo) -> dict[str, str]:
    """For all its pieces at once. An import by another column of IDs replaces the mark of each."""
    return {digest(["table", table.key]): table.pieces}


def marks_had(
    planned: TableImport, marks: Sequence[Known], earlier: Sequence[TableInfo], known: Known
) -> Known:
    """Those of its last import, if it still begins with the same pieces."""
    for each in earlier:
        is_known = each.key == planned.new.key and mark_of(each).items() <= known.items()
        if is_known and digest_of_pieces(marks[: each.count]) == each.pieces:
            return {key: version for own in marks[: each.count] for key, version in own.items()}
    return {}


def marks_as_files(
    shards: Sequence[Shard], listed: Sequence[File], options: ReadOptions, known: Known
) -> dict[Shard, Known]:
    """The pieces that were imported as plain files, as by release 0.6.0, if all those are unchanged."""
    plain = {
        each.files[0].path: each
        for each in shards
        if isinstance(rows := getattr(each.files[0], "rows", None), ParquetRows) and not rows.deleted
    }
    files = [file for file in listed if place_key(file) in known]
    if not all(file.path in plain for file in files):
        return {}
    marks: dict[Shard, Known] = {plain[file.path]: marks_of([file], options) for file in files}
    return marks if all(each.items() <= known.items() for each in marks.values()) else {}


def digest_of_pieces(marks: Sequence[Mapping[str, str]]) -> str:
    return digest([sorted(each.items()) for each in marks])
