"""`--update`: a dedup or a match that judges only what has changed since its annotation's verdicts."""

from dataclasses import dataclass
from typing import Any

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from medoid.api.collections import AUTOMATIC
from medoid.api.jobs import Cited, JobInfo
from medoid.api.verdicts import SubmitMatch, SubmitVerdicts
from medoid.catalog.data import Collection, Judged, Recipe
from medoid.catalog.jobs import JobRecord
from medoid.coordinator.data.imports.stages import updated_meanwhile
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.snapshots import Extra, Snapshot
from medoid.coordinator.jobs.verdict_requests import options_in
from medoid.errors import BadRequest, Conflict, Forbidden
from medoid.jobs.request import spelled_option
from medoid.jobs.update import columns
from medoid.rows.annotating import CHANGED, REPRESENTATIVE, UNCHANGED, names_of
from medoid.rows.filters import all_of, columns_in, renamed

_LONGEST_RECIPE = 32 << 10  # bytes, since the annotation's record holds it


def recipe_of(record: JobRecord, snapshot: Snapshot, where: str | None, against_digest: str) -> Recipe | None:
    """None if the job's annotation cannot be updated."""
    info = record.info
    read = {*(columns_in(where) if where else ()), (info.options or {}).get("prefer")}
    names = names_of({each.collection: each.schema for each in snapshot.joined})
    lent = [
        (it, own) for it in snapshot.joined[1:] for name, own in names[it.collection].items() if name in read
    ]
    recipe = Recipe(
        kind=info.kind,
        options=info.options or {},
        where=where,
        seed=info.request.seed,
        allow_unjudged=bool(record.allow_unjudged),
        with_=_followed(info, "with"),
        epochs={each.uid: each.epoch for each, _ in lent},
        borrowed=sorted(own for _, own in lent),
        against=next(iter(_followed(info, "against")), None),
        against_note=info.against_note or None,
        against_digest=against_digest,
    )
    is_short = len(msgspec.json.encode(recipe)) <= _LONGEST_RECIPE
    return recipe if is_short and info.kind in ("dedup", "match") else None


def _followed(info: JobInfo, role: str) -> list[str]:
    """A named snapshot is read again. In place of an automatic one, the present is."""
    return [
        each.collection + f"@{each.snapshot}" * (not each.snapshot.startswith(AUTOMATIC))
        for each in info.reads or ()
        if each.role == role
    ]


async def annotation_of(data: Data, asked: SubmitVerdicts | None, team: str) -> Collection | None:
    if not (asked and (name := getattr(asked, "update", None))):
        return None
    if asked.save_as:
        raise BadRequest("--update changes an annotation and --save-as makes one, so give only one of them")
    found = (await data.collections.get(name)).record
    if not found.annotates or found.annotates.name != asked.collection:
        raise BadRequest(f"{name!r} is no annotation of {asked.collection!r}")
    if found.owner != team:
        raise Forbidden(f"only team {found.owner!r} may update {name!r}")
    if not found.recipe:
        raise BadRequest(
            f"{name!r} cannot be updated: it was not saved by a dedup or a match of release 0.7.0 or later, "
            f"or that job's filter was over {_LONGEST_RECIPE >> 10} KiB. Run the job with --save-as"
        )
    if found.recipe.kind != asked.kind:
        raise BadRequest(f"{name!r} was saved by a {found.recipe.kind}, so a {asked.kind} cannot update it")
    return found


def filled_in(asked: SubmitVerdicts, annotation: Collection) -> SubmitVerdicts:
    """With the options of the annotation's job. Only `with` and `against` may differ from those."""
    recipe = annotation.recipe
    assert recipe is not None
    settled = recipe.options | {"where": recipe.where, "seed": recipe.seed}
    given = options_in(asked) | {"where": all_of(asked.where), "seed": asked.seed or None}
    owners = {each.partition("@")[0] for each in (asked.collection, *recipe.with_)}
    for name, value in given.items():
        if value is None:
            continue
        if (old := settled.get(name)) and name in ("where", "prefer"):
            settled[name] = value  # a bare name may have become ambiguous since
        if _bare(name, value, owners) != _bare(name, old, owners):
            had = f"no {spelled_option(name)}" if old is None else f"{spelled_option(name)} {old!r}"
            raise BadRequest(
                f"the job of {annotation.name!r} had {had}, which an update cannot change. Leave it out, or "
                "run a whole job with --save-as"
            )
    allows = asked.allow_unjudged or recipe.allow_unjudged
    asked = replace(asked, **settled, with_=asked.with_ or recipe.with_, allow_unjudged=allows or UNSET)
    if isinstance(asked, SubmitMatch) and not (asked.against or asked.against_pieces):
        if not recipe.against:
            raise BadRequest(
                f"the job of {annotation.name!r} was sent its rows, so give --against again. A client reads "
                "files again by itself only for the user who named them, on the same machine"
            )
        return replace(asked, against=recipe.against)
    return asked


def _bare(option: str, value: Any, owners: set[str]) -> Any:
    """With NAME for each COLLECTION.NAME."""

    def short(name: str) -> str:
        return min((name.removeprefix(f"{owner}.") for owner in owners), key=len)

    if value and option == "where":
        return renamed(value, {name: short(name) for name in columns_in(value) if short(name) != name})
    return short(value) if value and option == "prefer" else value


async def take(data: Data, annotation: Collection, own: Snapshot, partial: bool, team: str) -> Snapshot:
    """The annotation's present snapshot."""
    (_, taken) = (
        await data.snapshots.annotated(own.joined[0] if own.joined else own, [annotation.name], partial, team)
    ).joined
    if taken.uid != annotation.uid or taken.judged != annotation.judged:
        raise updated_meanwhile(annotation.name)
    _require_later(own, taken)
    return taken


def _require_later(own: Snapshot, annotation: Snapshot) -> None:
    if (judged := annotation.judged) and own.epoch < judged.epoch:
        raise Conflict(
            f"{annotation.collection!r} has verdicts on {own.collection}@{judged.snapshot}, which is later "
            f"than {own.name!r}"
        )


@dataclass(frozen=True)
class Change:
    """What has happened since an annotation's verdicts, as columns that jobs can read: see `columns`."""

    annotation: Snapshot
    snapshot: Snapshot
    since: int
    """The parent's epoch that was judged, or 0 if no verdict stands."""
    filtering: dict[str, tuple[Snapshot, int]]
    """By uid, the annotations that the filter reads and that have changed, with their judged epochs."""
    reranked: list[Extra]
    """The column RERANKED, if `--prefer` reads an annotation that has changed."""

    @staticmethod
    async def of(data: Data, cited: Cited, snapshot: Snapshot, recipe: Recipe) -> "Change":
        """`recipe` is the update's own."""
        annotation = await data.snapshots.cited(cited.collection, cited.uid, cited.snapshot)
        if not (annotation.judged and (old := annotation.judged.recipe)):
            raise updated_meanwhile(cited.collection)
        _require_later(snapshot, annotation)
        read = columns_in(renamed(recipe.where, snapshot.short_names)) if recipe.where else set()
        names = names_of({each.collection: each.schema for each in snapshot.joined})
        changed = [
            (each, then if (then := old.epochs.get(each.uid, 0)) < each.epoch else 0)
            for each in snapshot.joined[1:]
            if old.epochs.get(each.uid) != each.epoch
        ]
        filtering = {it.uid: (it, then) for it, then in changed if not read.isdisjoint(names[it.collection])}
        reranked = [
            Extra(each, {columns.RERANKED: CHANGED}, then)
            for each, then in changed
            if recipe.options.get("prefer") in names[each.collection]
        ]
        # Nothing records which rows came after the top ones.
        stands = old.against_digest == recipe.against_digest and "top" not in recipe.options
        stands &= old.borrowed == recipe.borrowed and all(each.since for each in reranked)
        return Change(annotation, snapshot, annotation.judged.epoch if stands else 0, filtering, reranked)

    @property
    def follows(self) -> Judged:
        assert self.annotation.judged is not None
        return self.annotation.judged

    def _own(self, column: str) -> Extra:
        """Joining the few rows that have changed is the cheaper way, but it cannot show a deleted row."""
        own = self.snapshot.joined[0] if self.snapshot.joined else self.snapshot
        return Extra(own, {column: column}, self.since)

    @property
    def views_of_entries(self) -> list[Snapshot]:
        """Those in which the "lapsed" job finds all the entries that no longer hold."""
        views = [self.annotation.with_extras([self._own(UNCHANGED)])]
        has_entry = Extra(self.annotation, {columns.HAS_ENTRY: UNCHANGED}, self.annotation.epoch)
        of_rows = self.snapshot.with_extras([has_entry, *self.reranked])
        return views + [of_rows] * bool(self.filtering or self.reranked)

    def for_dedup(self) -> Snapshot:
        verdicts = Extra(self.annotation, {columns.KEPT: "kept", columns.REPRESENTATIVE: REPRESENTATIVE})
        return self.snapshot.with_extras([self._own(CHANGED), verdicts, *self.reranked])

    def for_match(self, where: str | None) -> tuple[Snapshot, str | None]:
        """With a filter for the rows to judge. One with no entry may not have passed `where` before."""
        extras = [
            Extra(it, {UNCHANGED + uid: UNCHANGED}, since) for uid, (it, since) in self.filtering.items()
        ]
        changed = " or ".join(
            [f'"{CHANGED}"', *(f'"{name}" is null' for each in extras for name in each.names)]
        )
        snapshot = self.snapshot.with_extras([self._own(CHANGED), *extras])
        return snapshot, all_of([where, changed] if where else changed)
