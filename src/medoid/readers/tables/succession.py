"""Whether a table is one that the collection has rows of, so that its import deletes those that it lacks."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from medoid.api.tables import MOST_TURNS, TableImport, TableInfo
from medoid.errors import BadRequest
from medoid.readers.known import digest
from medoid.readers.tables.table import Table


def import_of(
    table: Table,
    marks: Sequence[Mapping[str, str]],
    earlier: Sequence[TableInfo],
    unfinished: Sequence[TableInfo],
    is_same: bool,
    as_given: bool,
) -> tuple[TableImport, list[str]]:
    """With notes. `marks` are those of its pieces. `is_same` or `as_given` settle a doubt, one each way."""
    at, same, doubted, others = table.at, list[TableInfo](), list[TableInfo](), list[TableInfo]()
    for each in (each for each in earlier if each.table.kind == at.kind):
        continues, is_here = (
            table.continues(each.table.version, each.signs),
            each.table.location == at.location,
        )
        if continues and is_here:
            same.append(each)
        elif continues or (is_here and continues is None):
            doubted.append(each)
        elif is_here:
            others.append(each)
    notes = []
    if not same and is_same:
        same = (doubted or others)[-1:]
    elif not same and doubted and not as_given:
        raise BadRequest(
            f"{at.location} may or may not be the table of which the collection has {doubted[-1].table}. "
            "If it is, add --replace, which deletes the rows of that one that it lacks. "
            "If not, add --as-given"
        )
    elif not same and others:
        notes.append(f"the rows of another table that was at {at.location} stay; --replace would delete them")
    key = same[-1].key if same else _new_key(table, {each.key for each in earlier}, unfinished)
    own = TableInfo(table=at, key=key, signs=table.signs, pieces=digest_of_pieces(marks))
    return TableImport(own, [each.key for each in same[:-1]]), notes


def _new_key(table: Table, taken: set[str], unfinished: Sequence[TableInfo]) -> str:
    """A Lance table's signs change, and a first import that is still running must yield to this one."""
    for each in (each for each in unfinished if each.key not in taken):
        is_here = (each.table.kind, each.table.location) == (table.at.kind, table.at.location)
        if is_here and table.continues(each.table.version, each.signs):
            return each.key
    key = digest([table.at.location, table.signs[0]])
    while key in taken:
        key = digest(key)
    return key


def as_addition(
    planned: TableImport, known: Sequence[Mapping[str, str]], earlier: Sequence[TableInfo]
) -> TableImport | None:
    """If the `known` pieces are all that the collection has of the table, only the others need be read."""
    pieces = digest_of_pieces(known)
    is_whole = any(
        (each.key, each.pieces) == (planned.new.key, pieces) and len(each.turns) < MOST_TURNS
        for each in earlier
    )
    return replace(planned, adds_to=pieces) if is_whole and not planned.joins else None


def digest_of_pieces(marks: Sequence[Mapping[str, str]]) -> str:
    return digest([sorted(each.items()) for each in marks])
