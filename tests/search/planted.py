"""Bugs for the search to find. Each is planted by a patch, and some undo the fix of a real one."""

import math

from medoid.catalog.purges import Bar
from medoid.coordinator.compute_nodes import ComputeNodes
from medoid.coordinator.data import snapshots
from medoid.coordinator.data.imports.grafting import Grafter
from medoid.coordinator.recovery.restoring import _Restore
from medoid.coordinator.upkeep import compaction
from medoid.coordinator.upkeep.repair import Repair


async def _nothing(*_, **__):
    return False


def an_import_wins_by_its_commit(patch):
    """As in journal/bugs/resumed-import-undoes-later-writes.md."""
    prepare = Grafter.prepare
    patch.setattr(
        Grafter,
        "prepare",
        lambda self, own, turn, *rest, **more: prepare(self, own, turn + 99, *rest, **more),
    )


def a_purge_bars_no_import(patch):
    patch.setattr(Bar, "binds", lambda *_: False)


def a_restore_forgets_unfinished_purges(patch):
    """As in journal/bugs/restore-forgets-waiting-purge.md."""
    patch.setattr(_Restore, "_resume_purges", _nothing)


def a_restore_reuses_names(patch):
    """It undoes the fix of journal/bugs/restore-reuses-snapshot-name.md."""
    patch.setattr(snapshots, "LEAP", math.inf)


def merges_forget_snapshots(patch):
    order = compaction.Compact
    patch.setattr(compaction, "Compact", lambda epochs, **rest: order(epochs=epochs and [], **rest))


def a_purge_spares_caches(patch):
    async def evict_nothing(*_):
        return []

    patch.setattr(ComputeNodes, "evict_all_but", evict_nothing)


def nothing_is_repaired(patch):
    patch.setattr(Repair, "run", _nothing)


BUGS = {
    each.__name__: each
    for each in (
        an_import_wins_by_its_commit,
        a_purge_bars_no_import,
        a_restore_forgets_unfinished_purges,
        a_restore_reuses_names,
        merges_forget_snapshots,
        a_purge_spares_caches,
        nothing_is_repaired,
    )
}
