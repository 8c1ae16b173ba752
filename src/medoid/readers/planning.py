"""What an import is to write, from its files and from what earlier imports have done with them.

Every rule about the input as a whole sees all its files. Only then are the known ones passed over.
"""

import secrets
from collections.abc import Collection, Sequence
from concurrent.futures import Executor
from itertools import compress
from typing import NamedTuple

import msgspec
import numpy as np

from medoid.api.collections import ImportPlan, MadeIds
from medoid.api.importing import CLAIMS_A_PAGE, widened
from medoid.api.tables import NO_PIECES, TableInfo
from medoid.errors import BadRequest, Forbidden
from medoid.readers.common_schema import common_id_column
from medoid.readers.corrections import marks_of_corrections, refuse_withdrawn
from medoid.readers.earlier_names import adopted_marks, keep_spelling
from medoid.readers.files import File, PathLike, UrlToFs
from medoid.readers.guessed_types import refuse_types_of_bad_rows
from medoid.readers.known import SPOILED, Known, digest, marks_of, version_known
from medoid.readers.layout import Layout
from medoid.readers.options import ReadOptions
from medoid.readers.overlaps import Overlaps
from medoid.readers.shard import LeftOut
from medoid.readers.source import Source, checked_source, lay_out
from medoid.readers.tables.succession import (
    Following,
    as_addition,
    digest_of_pieces,
    import_of,
    mark_of,
    marks_as_files,
    marks_had,
)
from medoid.rows.schema import Schema


class Earlier(msgspec.Struct, frozen=True):
    """What the collection has had."""

    schema: Schema | None = None
    known: Known = {}
    skip_known: bool = False
    plans: Sequence[ImportPlan] = ()
    """Of its unfinished imports."""
    claimed: Collection[str] = ()
    """Digests of the names that have made IDs with this prefix."""
    tables: Sequence[TableInfo] = ()
    is_upgraded: bool = False
    """No coordinator of release 0.7.0 can be left to carry the import out."""


class Planned(NamedTuple):
    source: Source
    """With just the files to read."""
    plan: ImportPlan
    made_ids: MadeIds | None
    marks: dict[str, str]
    """By which a later import knows those files."""
    known_files: int
    passed: dict[str, str]
    """The marks of the files that it passes over. Of a table, only those that are known as plain files."""
    first: File
    is_idle: bool
    """It has nothing to read, but must still outrank the earlier imports of other versions."""


class AllKnown(Exception):
    """A coordinator of release 0.7.0 takes no import that has nothing to read."""

    def __init__(self, files: int) -> None:
        self.files = files


def plan_import(
    paths: Sequence[PathLike],
    options: ReadOptions,
    replace: bool,
    earlier: Earlier,
    pool: Executor,
    confinement: UrlToFs | None = None,
) -> Planned:
    """An unfinished import of the same files keeps its plan."""
    layout = lay_out(paths, options, earlier.schema, pool, confinement)
    shards = layout.shards
    if options.id_from_path is not None:
        keep_spelling(shards, options.id_from_path, earlier.claimed, earlier.known)
    found = pool.map(lambda shard: marks_of(shard.files, options, shard.stem), shards)
    marks = dict(zip(shards, found, strict=True))
    following = _following(layout, list(marks.values()), options, replace, earlier)
    table, notes, replaces = following or (None, [], False)
    # These say whose rows it deletes, which a run that was given other options must not inherit.
    whose = [table.new.table, table.new.key, *["replace"] * replaces] if table else []
    name = digest([*marks.values(), *whose])
    may_pass = earlier.skip_known and not options.row_numbers
    begun = [each for each in earlier.plans if each.input == name and (may_pass or not each.passed)]
    plan = begun[-1] if begun else None
    source = checked_source(layout, options, plan.schema if plan else earlier.schema, pool)
    overlaps = Overlaps(shards, source.recipe, pool) if source.id_column is not None else None
    known = earlier.known if may_pass else {}
    adopted = adopted_marks(marks, options, known)
    if plan:
        is_passed = np.unpackbits(np.frombuffer(plan.passed + b"\0", np.uint8), count=len(shards)) > 0
    else:
        had = {
            **known,
            **adopted,
            **(marks_had(table, list(marks.values()), earlier.tables, known) if table else {}),
        }
        versions = [version_known(shard.files, marks[shard], had) for shard in shards]
        is_passed = _known(versions, overlaps)
    source.notes += notes
    is_first = table and earlier.is_upgraded and table.new.key not in (each.key for each in earlier.tables)
    as_files = marks_as_files(shards, layout.listed, options, known) if is_first and known else {}
    if table and as_files and not plan:
        table = msgspec.structs.replace(table, adds_to=NO_PIECES)
        is_passed = np.array([shard in as_files for shard in shards])
    elif table and not plan:
        written = digest(list(compress(layout.tables[0].written, is_passed)))
        addition = is_passed.any() and as_addition(
            table, list(compress(marks.values(), is_passed)), written, earlier.tables
        )
        table, is_passed = addition or table, is_passed & bool(addition)
    read, passed = np.flatnonzero(~is_passed).tolist(), np.flatnonzero(is_passed).tolist()
    noted = mark_of(table.new) if table else {}
    if overlaps and not (layout.tables or options.row_numbers) and sum(bool(it.rows) for it in shards) > 1:
        refuse_withdrawn(marks, is_passed.tolist(), {} if plan else known, overlaps)
        noted = marks_of_corrections(source.drawn, marks, known)
    for place, is_lost in list(overlaps.outranked(read, passed)) if overlaps else ():
        shards[place].left_out = LeftOut.of(is_lost)
    schema = source.schema
    source.keep_only(list(compress(shards, ~is_passed)))
    made_ids = source.made_ids(replace)
    if made_ids and len(made_ids.files) > CLAIMS_A_PAGE and not earlier.is_upgraded:
        made_ids = widened(made_ids)
    is_idle = bool(passed) and not (any(it.rows for it in source.files) or (made_ids and made_ids.files))
    if is_idle and not earlier.is_upgraded:
        raise AllKnown(len(passed))
    if is_idle:  # with nothing to resume, it has no use for an earlier run's turn
        name, made_ids = secrets.token_hex(8), None
    if not plan:
        refuse_types_of_bad_rows(source.files, source.recipe, earlier.schema, pool)
        plan = ImportPlan(name, schema, np.packbits(is_passed).tobytes().rstrip(b"\0"), table)
    # An empty file that makes IDs has had its effect only once it has replaced the rows of its name.
    done = [
        shard
        for shard in source.files
        if shard.rows
        or options.id_from_path is None
        or (replace and (shard.name, 0) == source.stems.get(shard.files[0].stem))
    ]
    noted |= {key: version for shard in [*done, *as_files] for key, version in marks[shard].items()}
    noted |= {key: version for key, version in adopted.items() if key not in known}
    vouched = as_files if table else marks
    unread = (pair for at in passed for pair in vouched.get(shards[at], {}).items() if pair in known.items())
    first = (source.files or shards)[0].vectors.file
    return Planned(
        source,
        plan,
        made_ids,
        noted,
        len(passed),
        dict(unread) if earlier.is_upgraded else {},
        first,
        is_idle,
    )


def _following(
    layout: Layout, marks: Sequence[Known], options: ReadOptions, replace: bool, earlier: Earlier
) -> Following | None:
    if not layout.tables or (layout.tables[1:] and options.row_numbers):  # a one-off has no later import
        return None
    if layout.tables[1:]:
        raise BadRequest(
            "an import takes one table, so that it can follow its versions; give each its own command"
        )
    (table,), first = layout.tables, layout.shards[0]
    if options.table_sign not in (None, table.signs[-1]):
        raise Forbidden(f"{table.at.location} now holds another table than the one that was given")
    column = common_id_column([first], options.id_column) or ""
    own = TableInfo(
        table=table.at,
        key="",
        signs=table.signs,
        pieces=digest_of_pieces(marks),
        count=len(marks),
        written=digest(table.written),
        id_column=column,
    )
    unfinished = [each.table.new for each in earlier.plans if each.table]
    return import_of(
        table, own, first.columns, earlier.tables, unfinished, replace, options.as_given, earlier.is_upgraded
    )


def _known(versions: list[tuple[str, str | None]], overlaps: Overlaps | None) -> np.ndarray:
    """Whether each shard can be passed over, from its version and the one that the collection has."""
    is_known = np.array([had == own for own, had in versions])
    spoiled = [place for place, (_, had) in enumerate(versions) if had == SPOILED]
    if overlaps and spoiled:  # their rows may have been written over those of later files
        is_known[overlaps.rivals(spoiled, np.flatnonzero(is_known).tolist())] = False
    return is_known
