"""The record of each table that a collection has rows of, and what the import of a version does to it."""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import asdict, replace

from medoid.api.tables import MOST_TURNS, NO_PIECES, TableVersion
from medoid.catalog.data import IMPORTED_TABLES, Collection, Import, ImportedTable
from medoid.catalog.etcd import Compare, Etcd, Op
from medoid.catalog.transfers import KNOWN_FILES
from medoid.coordinator.data.imports.followed import followed_by, turns_of, with_turns
from medoid.coordinator.data.imports.stages import import_id_of
from medoid.errors import BadRequest

_IN_A_SNAPSHOT = 8
_MOST_DROPPED = 16  # records in one commit. Any others stay, and have no rows


class Succession(NamedTuple):
    """How an import's commit follows the earlier ones of its table."""

    ends: tuple[int, ...] = ()
    """The turns whose rows it deletes, unless it writes them again."""
    ahead: tuple[int, ...] = ()
    """If a later import of the table has been finished, the table's turns. None of its own rows stays."""
    is_partly_ahead: bool = False
    """No such import has written every row, so one that the table's turns lack may yet be in the table."""
    is_baseless: bool = False
    """Another import has since changed the rows that it did not read, or brought a table in its place."""
    is_doubted: bool = False
    when: tuple[Compare, ...] = ()
    ops: tuple[Op, ...] = ()
    old: tuple[TableVersion, ...] = ()
    new: TableVersion | None = None

    @property
    def needs_epoch(self) -> bool:
        """Even with no rows to write."""
        return bool(self.ends or (self.new and self.old != (self.new,)))

    def refusal(self, kept: int, ended: int) -> BadRequest | None:
        """From the numbers of the earlier rows that it has, and that it lacks."""
        if not (self.is_doubted and self.new and ended > kept):
            return None
        return BadRequest(
            f"{self.new.location} may or may not be the table of which the collection has {self.old[0]}: it "
            f"lacks {ended:,} of that one's {kept + ended:,} rows. Nothing was written. If it is, add "
            "--replace, which deletes those rows. If not, import it from another path"
        )

    def versions_after(self, versions: tuple[TableVersion, ...]) -> tuple[TableVersion, ...]:
        """For the head, from which snapshots take them: those of the tables that were imported last."""
        kept = list(reversed(versions))
        for each in self.old:
            if each in kept:  # only once, as two tables may have had the same place and number
                kept.remove(each)
        return (*reversed(kept), self.new)[-_IN_A_SNAPSHOT:] if self.new else versions


async def succession_of(
    store: Etcd,
    collection: Collection,
    running: Import,
    is_upgraded: bool,
    skips: bool,
    as_files: Sequence[int],
) -> Succession:
    """`as_files` are the turns that have read nothing but the table's files, as plain ones."""
    if not (planned := running.plan and running.plan.table):
        return Succession()
    # A client of release 0.7.0 names the column only beside its plan.
    new = replace(planned.new, id_column=planned.new.id_column or "".join(running.id_columns or ()))
    followed, under, keys = (
        await followed_by(store, collection),
        collection.uid + "/",
        {new.key, *planned.joins},
    )
    when = (IMPORTED_TABLES.none_under(under, max((each.revision for each in followed), default=0)),)
    found = [each.record for each in followed if each.record.key in keys]
    turns = sorted({turn for each in found for turn in turns_of(each)})
    whole = max((each.whole for each in found), default=0)
    skipping = max((each.skipping for each in found), default=0)
    if whole < running.number < skipping:  # nothing tells which rows should have kept this version
        return Succession(is_baseless=True)
    if turns and turns[-1] > running.number:
        # None of its pieces may pass for known.
        forget = KNOWN_FILES.delete_under(f"{under}{import_id_of(collection.uid, running)}/")
        return Succession(
            ahead=tuple(turns), is_partly_ahead=whole < running.number, when=when, ops=(forget,)
        )
    last = next((each.record for each in reversed(followed) if each.record.may_precede(new)), None)
    is_unseen = last and last.key not in keys and planned.after not in (None, last.state)
    pieces = [each.pieces for each in found] or [NO_PIECES]
    if is_unseen or (planned.adds_to and pieces != [planned.adds_to]):
        return Succession(is_baseless=True)
    # Turns that have ended are kept for a while, since a loss can bring their rows back.
    # A skipped row keeps its turn, however old that is.
    earlier = turns if skips else turns[-MOST_TURNS // 2 :]
    kept = sorted({*turns, *as_files}) if planned.adds_to else earlier
    whole = whole if planned.adds_to or skips else running.number
    record = ImportedTable(
        **asdict(new),
        whole=whole,
        skipping=running.number if skips else skipping,
        cleared=running.number if is_upgraded else 0,
    )
    record = with_turns(record, [*kept, running.number], is_upgraded)
    dropped = (IMPORTED_TABLES.delete(under + key) for key in planned.joins[-_MOST_DROPPED:])
    return Succession(
        () if planned.adds_to else tuple(turns),
        is_doubted=planned.is_doubted,
        when=when,
        ops=(IMPORTED_TABLES.put(under + new.key, record), *dropped),
        old=tuple(each.table for each in found),
        new=record.table,
    )
