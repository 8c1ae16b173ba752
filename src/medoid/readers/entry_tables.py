"""Which tables hold an annotation's entries. They have columns of values in place of vectors."""

from collections.abc import Sequence

from medoid.errors import BadRequest
from medoid.readers.reader import Reader
from medoid.rows.columns import ID_NAMES, is_frame_index, listed
from medoid.rows.schema import ID
from medoid.rows.vector_columns import NoVectors


def without_entries(tables: Sequence[Reader], id_column: str | None) -> dict[Reader, BadRequest]:
    """Those that lack IDs or values, each with its refusal. NoVectors says that it cannot be a shard."""
    ids = {
        table: {n for n in table.names if n == id_column or n.lower() in {ID, *ID_NAMES}} for table in tables
    }
    values = {
        table: {n for n in table.names if not (is_frame_index(n) or n in table.unusable)} - ids[table]
        for table in tables
    }
    whole = {
        each for each in tables if ids[each] and (values[each] or each.file.partition or len(ids[each]) > 1)
    }
    main = max((each for each in tables if each in whole), key=lambda each: each.rows, default=None)
    refusals: dict[Reader, BadRequest] = {}
    for table in (each for each in tables if each.rows):
        file, is_alike = table.file, main and not values[main].isdisjoint(values[table])
        if not ids[table]:
            may_be_a_shard = main and is_alike and file.suffix == main.file.suffix != ".json"
            refusals[table] = (BadRequest if may_be_a_shard else NoVectors)(
                f"{file.name} has no ID column. Name one of {listed(table.names)} with --id-column"
            )
        elif table not in whole or table.is_list:
            refusals[table] = NoVectors(f"{file.name} has no column of values beside its IDs")
        elif table.is_one_object and file.suffix == ".json" and not (is_alike or table is main):
            refusals[table] = NoVectors(f"{file.name} is one object, whose keys the other files lack")
    return refusals
