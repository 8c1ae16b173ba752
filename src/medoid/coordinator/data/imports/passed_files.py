"""An import that passes over a known file says that the collection has that version of it, as of its turn.

So it cannot stand beside an earlier import of another version. Whichever of them commits last is refused.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from medoid.api.importing import NOT_WHOLE
from medoid.catalog.data import IMPORT_ENDS, IMPORTS, Collection, Import
from medoid.catalog.etcd import Compare, Etcd, Op
from medoid.catalog.tables import Stored
from medoid.catalog.transfers import KNOWN_FILES, PASSED_FILES
from medoid.coordinator.data.imports.known_files import by_import, known_after
from medoid.coordinator.data.imports.stages import import_number
from medoid.errors import Conflict

_MOST_DROPPED = 8  # imports' records, in one commit


class Passing(NamedTuple):
    refusal: Conflict | None
    when: list[Compare]
    ops: list[Op]
    turns: Sequence[int] = ()
    """Of the imports that have brought nothing but the files that it passes over."""


async def passing_of(store: Etcd, collection: Collection, running: Stored[Import]) -> Passing:
    """For its commit."""
    revision, under = (await store.txn((), ())).revision, collection.uid + "/"
    when, turn = [IMPORT_ENDS.not_written_after(under, revision)], running.record.number
    passed = defaultdict[str, dict[str, str]](dict)
    for each in await PASSED_FILES.scan(store, under, revision):
        passed[each.key.rpartition("/")[0]] |= each.record.marks
    if not passed:
        return Passing(None, when, [])
    unfinished = {each.key: each.record.number for each in await IMPORTS.scan(store, under, revision)}
    turns = {key: import_number(collection, key.removeprefix(under)) for key in passed}
    finished, own = passed.keys() - unfinished.keys(), passed.get(running.key, {})
    if later := [passed[key] for key in finished if turns[key] > turn]:
        for noted in await KNOWN_FILES.scan(store, running.key + "/"):
            if any(its.get(place, it) != it for place, it in noted.record.marks.items() for its in later):
                return _refused("a later import has found another version of one of these files")
    imports = list((await by_import(store, collection)).values()) if own else []
    then, now = known_after(each for each in imports if each.turn < turn), known_after(imports)
    if any(version not in (then.get(place, version), now.get(place)) for place, version in own.items()):
        return _refused("an earlier import has meanwhile brought another version of a known file")
    oldest = min((number for key, number in unfinished.items() if key != running.key), default=None)
    needless = [
        key
        for key in [*turns.keys() & {running.key}, *sorted(finished)]
        if oldest is None or turns[key] < oldest or (turns[key] < turn and passed[key].keys() <= own.keys())
    ]
    ops = [PASSED_FILES.delete_under(key + "/") for key in needless[:_MOST_DROPPED]]
    return Passing(None, when, ops, [each.turn for each in imports if each.marks.keys() <= own.keys()])


def _refused(why: str) -> Passing:
    return Passing(Conflict(f"{why}: {NOT_WHOLE}"), [], [])
