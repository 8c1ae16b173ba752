"""Links: whose IDs an annotation's `nearest` holds, and in the versions of which epochs."""

from collections.abc import Iterable, Iterator, Mapping, Sequence

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from medoid.catalog.data import Collection, Recipe, Relative
from medoid.catalog.etcd import Etcd
from medoid.catalog.purges import EVERY_EPOCH, Aim
from medoid.catalog.tables import InBackup, Table
from medoid.rows.annotating import within_epochs

# By the annotation's uid, those that `link` has made. The roll has them, since they hold for earlier backups.
DECLARED = Table("declared-links/", list[Relative], InBackup.REBUILT)
DECLARED_CHANGED = Table("declared-links-changed", bool, InBackup.REBUILT)


def each_link(relatives: Mapping[str, Relative]) -> Iterator[tuple[str, Relative]]:
    """With its column."""
    return ((column, each) for column, first in relatives.items() for each in first.listed)


def links_of(annotation: Collection) -> list[Relative]:
    return annotation.matched_against.listed if annotation.matched_against else []


def as_one(links: Iterable[Relative]) -> Relative | UnsetType:
    """As a record has them. The first is one that has not ended, if any."""
    listed = sorted(dict.fromkeys(links), key=lambda each: bool(each.until))
    return replace(listed[0], others=tuple(listed[1:])) if listed else UNSET


def with_links(annotation: Collection, links: Iterable[Relative]) -> Collection:
    """They hold for every epoch."""
    listed = links_of(annotation)
    for link in links:
        if replace(link, uid="") not in listed and link not in listed:
            listed = [*(each for each in listed if each.whole != link), link]
    return replace(annotation, matched_against=as_one(listed))


async def declared_for(store: Etcd, annotation: Collection) -> list[Relative]:
    """They change only with its record."""
    known = await DECLARED.get(store, annotation.uid)
    return known.record if known else []


def with_sets(annotation: Collection, recipe: Recipe, sets: Sequence[Relative]) -> Recipe:
    """An update against the same rows keeps the entries, and so takes over the last job's links."""
    is_same = annotation.recipe and annotation.recipe.set_digest == recipe.set_digest
    kept = [each.whole for each in _of_last_job(annotation)] if is_same else []
    return replace(recipe, sets=list(dict.fromkeys([*sets, *kept])))


def _of_last_job(annotation: Collection) -> list[Relative]:
    if not (last := annotation.recipe):
        return []
    name, unended = (
        (last.against or "").partition("@")[0],
        (it for it in links_of(annotation) if not it.until),
    )
    return [each for each in unended if (each.name == name if last.sets is None else each.whole in last.sets)]


def after_update(
    annotation: Collection, recipe: Recipe | None, epoch: int, declared: Sequence[Relative]
) -> Collection:
    """An update against other rows writes every entry anew from `epoch` on, so the last job's links end.

    Those that a user has `declared` too stay, since the other rows may be files with the same IDs.
    """
    if not (recipe and recipe.sets is not None and (last := annotation.recipe)):
        return annotation
    if last.set_digest == recipe.set_digest:
        return with_links(annotation, (each for each in recipe.sets if not _is_open(annotation, each)))
    staying = {*recipe.sets, *declared, *(replace(each, uid="") for each in declared)}
    ended = [each for each in _of_last_job(annotation) if each.whole not in staying]
    earlier = [replace(each, until=epoch) if each in ended else each for each in links_of(annotation)]
    new = [replace(each, since=epoch) for each in recipe.sets if not _is_open(annotation, each)]
    return replace(annotation, matched_against=as_one([*new, *earlier]))


def lacking(annotation: Collection, sets: Sequence[Relative]) -> list[Relative]:
    return [each for each in sets if not _is_open(annotation, each)]


def _is_open(annotation: Collection, other: Relative) -> bool:
    return any(
        each.whole in (other, replace(other, uid="")) for each in links_of(annotation) if not each.until
    )


def columns_reached(links: Iterable[tuple[str, Relative]], aim: Aim) -> list[str]:
    """Those with the IDs of a purge's collections. One that has them only for some epochs says so."""
    spans = list[tuple[str, int, int]]()
    reached = ((column, its) for column, its in links if aim.takes(its.name, its.uid, its.owner))
    for column, since, until in sorted((column, it.since, it.until or EVERY_EPOCH) for column, it in reached):
        if spans and spans[-1][0] == column and since <= spans[-1][2]:
            spans[-1] = column, spans[-1][1], max(until, spans[-1][2])
        else:
            spans.append((column, since, until))
    return [within_epochs(column, since, until % EVERY_EPOCH) for column, since, until in spans]
