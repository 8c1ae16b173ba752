"""What a job that gives verdicts adds to a `Submit`."""

from typing import Any

from msgspec import UNSET
from msgspec.structs import asdict

from medoid.api.jobs import Role, Submit
from medoid.api.verdicts import SubmitMatch, SubmitUpdatable, SubmitVerdicts
from medoid.catalog.etcd import Etcd
from medoid.catalog.jobs import Source
from medoid.coordinator.data.lineage import Lineage
from medoid.coordinator.data.snapshots import Snapshot, Snapshots
from medoid.errors import BadRequest
from medoid.jobs.kinds import accept_options
from medoid.jobs.match import against
from medoid.rows.annotating import NEAREST

_NO_OPTIONS = (
    *SubmitUpdatable.__struct_fields__,
    "against",
    "against_note",
    "against_pieces",
    "exported_from",
    "exported_uid",
    "exports",
)


def common_part(asked: SubmitVerdicts) -> Submit:
    """Its rows are files of one job, so no other job's answer will do."""
    return Submit(**{name: getattr(asked, name) for name in SubmitVerdicts.__struct_fields__}, recompute=True)


def options_in(asked: SubmitVerdicts) -> dict[str, Any]:
    """Those of its kind that are given."""
    return {name: it for name, it in asdict(asked).items() if name not in _NO_OPTIONS and it is not None}


def own_fields(asked: SubmitVerdicts, snapshot: Snapshot) -> dict[str, Any]:
    """Those of its JobInfo."""
    return {
        "options": accept_options(options_in(asked), asked.kind, snapshot.schema),
        "against_note": getattr(asked, "against_note", UNSET),
        "against_pieces": getattr(asked, "against_pieces", None) or UNSET,
    }


async def sent_source(store: Etcd, asked: Submit | SubmitVerdicts) -> list[Source]:
    """Those of the rows which are sent to a job, if this cluster knows them. No snapshot stands for them."""
    links = [(each.to, each.uid or "") for each in getattr(asked, "exports", None) or ()]
    if name := getattr(asked, "exported_from", None):
        links.append((name, getattr(asked, "exported_uid", None) or ""))
    if not links:
        return []
    lineage = await Lineage.read(store)
    # By the name alone, as for another cluster's export.
    found = (lineage.relative(name, uid) or lineage.relative(name, "") for name, uid in links)
    return [Source(each.name, each.owner, NEAREST, "", each.uid) for each in dict.fromkeys(found) if each]


async def take_against(
    snapshots: Snapshots, asked: SubmitVerdicts | None, own: Snapshot, team: str
) -> dict[Role, Snapshot]:
    """One snapshot, or none, by its role."""
    if not isinstance(asked, SubmitMatch):
        return {}
    if (asked.against is None) == (asked.against_pieces is None):
        raise BadRequest("give either against, which names a collection, or against_pieces")
    if asked.against is None:
        return {}
    return {"against": await take_other(snapshots, asked.against, asked.partial, own, team, "against")}


async def take_other(
    snapshots: Snapshots, text: str, partial: bool, own: Snapshot, team: str, role: str
) -> Snapshot:
    name, at, snapshot = text.partition("@")
    other = await snapshots.take(name, snapshot if at else None, partial, None, team)
    rows, schema = sum(other.rows), other.schema
    against.check_shape(rows, schema.dim, own.schema, role)
    against.check_size(rows * against.row_bytes(schema), role)
    return other
