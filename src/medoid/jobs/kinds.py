"""Every kind of job, by the name that job records and orders to nodes carry."""

from collections.abc import Collection, Mapping
from typing import Any

import msgspec

from medoid.errors import BadRequest
from medoid.jobs.auto import spacing
from medoid.jobs.dedup import plan as dedup
from medoid.jobs.downsample import plan as downsample
from medoid.jobs.kind import Kind
from medoid.jobs.match import against
from medoid.jobs.match import plan as match
from medoid.jobs.queries import counting, describe, id_filter, on_ids
from medoid.jobs.refresh import plan as refresh
from medoid.jobs.regions import framing
from medoid.jobs.request import Request, checked, with_roles
from medoid.jobs.update import dedup as dedup_update
from medoid.jobs.update import lapsed
from medoid.rows.schema import Schema

KINDS: dict[str, Kind] = {
    "select": refresh.KIND,
    "score": on_ids.SCORE,
    "assign": on_ids.ASSIGN,
    "verdicts": on_ids.VERDICTS,
    "ids": id_filter.KIND,
    "count": counting.KIND,
    "describe": describe.KIND,
    "spacing": spacing.KIND,
    "frame": framing.KIND,
    "dedup": dedup.KIND,
    "downsample": downsample.KIND,
    "match": match.KIND,
    "vectors": against.KIND,
    "lapsed": lapsed.KIND,
    "dedup-update": dedup_update.KIND,
}


def kind_named(name: str) -> Kind:
    if name not in KINDS:
        raise BadRequest(f"this release has no kind of job {name!r}")
    return KINDS[name]


def resolve(request: Request, kind: str, schema: Schema) -> Request:
    """The request, checked against the schema, with its defaults filled in.

    A default gamma or threshold stays null, since it has yet to prove that it suits. Resolving a resolved
    request changes nothing.
    """
    return kind_named(kind).resolve(checked(request, schema))


def accept(request: Request, kind: str, schema: Schema, lists: Collection[str]) -> Request:
    """A new job's request, resolved."""
    return with_roles(resolve(request, kind, schema), lists)


def accept_options(options: Mapping[str, Any], kind: str, schema: Schema) -> dict[str, Any]:
    """A new job's own options, checked, and without those that are not used."""
    struct = kind_named(kind).options
    assert struct is not None
    try:
        parsed = msgspec.convert(options, struct)
    except msgspec.ValidationError as error:
        raise BadRequest(f"an option of {kind} is not valid: {error}") from None
    parsed.check(schema)
    return msgspec.to_builtins(parsed)
