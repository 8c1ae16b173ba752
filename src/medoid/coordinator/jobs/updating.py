"""`--update`: a dedup or a match that judges only what has changed since its annotation's verdicts."""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator
from typing import Any

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from medoid.api.jobs import Cited, JobInfo
from medoid.api.refresh import followed
from medoid.api.verdicts import SubmitMatch, SubmitVerdicts
from medoid.catalog.data import IMPORTS, Collection, Import, Judged, Recipe
from medoid.catalog.etcd import Compare, Op
from medoid.catalog.jobs import JobRecord
from medoid.catalog.tables import Stored
from medoid.coordinator import upgrade
from medoid.coordinator.data.imports.stages import id_in, updated_meanwhile
from medoid.coordinator.data.imports.turns import Submitted
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.snapshots import Snapshot
from medoid.coordinator.jobs.changes import Change
from medoid.coordinator.jobs.verdict_requests import options_in
from medoid.errors import BadRequest, Conflict, Forbidden, Stale, Unavailable
from medoid.jobs.request import spelled_option
from medoid.rows.annotating import names_of
from medoid.rows.filters import all_of, columns_in, renamed, without_casts

_LONGEST_RECIPE = 32 << 10  # bytes, since the annotation's record holds it


def recipe_of(record: JobRecord, snapshot: Snapshot, where: str | None, against_digest: str) -> Recipe | None:
    """None if the job's annotation cannot be updated."""
    info = record.info
    filtered = columns_in(where) if where else set()
    read = {*filtered, (info.options or {}).get("prefer")}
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
        origins={name: origin for name in sorted(filtered) if (origin := snapshot.schema.origin(name))},
    )
    is_short = len(msgspec.json.encode(recipe)) <= _LONGEST_RECIPE
    return recipe if is_short and info.kind in ("dedup", "match") else None


def _followed(info: JobInfo, role: str) -> list[str]:
    return [followed(each) for each in info.reads or () if each.role == role]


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
            settled[name] = value  # a bare name or a condition may have become ambiguous since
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
    """With NAME for each COLLECTION.NAME, and without the casts and quotes that only make it plain."""

    def short(name: str) -> str:
        return min((name.removeprefix(f"{owner}.") for owner in owners), key=len)

    if value and option == "where":
        return renamed(without_casts(value), {name: f"${short(name)}" for name in columns_in(value)})
    return short(value) if value and option == "prefer" else value


@contextlib.asynccontextmanager
async def in_turn(
    data: Data, annotation: Collection | None, team: str, sent: Submitted
) -> AsyncIterator[Stored[Import] | None]:
    """An update's turn, which is given back unless a job has claimed it.

    It comes before the snapshots, so each edit is either seen or outranks the update. And it is refused to a
    request that may be late, which would undo what has been written since.
    """
    if not (annotation and await upgrade.is_finished(data.context, to=8)):
        yield None
        return
    turns, sent = data.imports.turns, sent._replace(transfer=sent.transfer or secrets.token_hex(8))
    turn = (await turns.take(annotation.name, annotation.uid, team, submitted=sent)).import_id
    try:
        unfinished = await IMPORTS.scan(data.context.etcd, annotation.uid + "/")
        taken = next((each for each in unfinished if id_in(each) == turn), None)
        if not taken or taken.record.number < annotation.turn:  # an earlier copy of the request took it
            raise Stale(f"{annotation.name!r} has been written since this request was sent")
        of_users = (each.record.number for each in unfinished if not each.record.job)
        earlier = tuple(each for each in of_users if each < taken.record.number)
        yield replace(taken, record=replace(taken.record, yields_to=earlier))
    finally:
        with contextlib.suppress(Unavailable):  # then it expires
            await turns.give_back(annotation.name, turn)


def claiming(turn: Stored[Import], job: JobInfo, annotation: Collection) -> tuple[Compare, Op]:
    """For the transaction that records the job. The turn then ends with that."""
    judged = annotation.judged and annotation.judged.bare
    own = replace(turn.record, source=f"job {job.job}", job=job.job, started=job.submitted, judged=judged)
    return IMPORTS.unchanged(turn), IMPORTS.put(turn.key, own)


async def take(
    data: Data, annotation: Collection, own: Snapshot, partial: bool, team: str
) -> Snapshot | None:
    """The annotation's present snapshot. None if an update or a purge has come since its record was read."""
    (_, taken) = (
        await data.snapshots.annotated(own.joined[0] if own.joined else own, [annotation.name], partial, team)
    ).joined
    if taken.uid != annotation.uid:
        raise updated_meanwhile(annotation.name)
    _require_later(own, taken)
    return taken if taken.judged == annotation.judged else None


def _require_later(own: Snapshot, annotation: Snapshot) -> None:
    if (judged := annotation.judged) and own.epoch < judged.epoch:
        raise Conflict(
            f"{annotation.collection!r} has verdicts on {own.collection}@{judged.snapshot}, which is later "
            f"than {own.name!r}"
        )


async def change_of(data: Data, cited: Cited, snapshot: Snapshot, recipe: Recipe) -> tuple[Change, Judged]:
    """With the verdicts that it follows. `recipe` is the update's own."""
    annotation = await data.snapshots.cited(cited.collection, cited.uid, cited.snapshot)
    if not ((judged := annotation.judged) and judged.recipe):
        raise updated_meanwhile(cited.collection)
    _require_later(snapshot, annotation)
    return await asyncio.to_thread(Change.for_update, snapshot, annotation, judged, recipe), judged
