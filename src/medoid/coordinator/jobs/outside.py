"""What a `Submit` with outside sets needs before it is recorded."""

from msgspec import UNSET
from msgspec.structs import replace

from medoid.api.jobs import Role, Submit
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.snapshots import Snapshot
from medoid.coordinator.jobs.verdict_requests import take_other
from medoid.errors import BadRequest
from medoid.jobs.outside.sets import check_count
from medoid.jobs.request import OUTSIDE, SENT_ROWS, spelled_option


async def take_outside(
    data: Data, asked: Submit, own: Snapshot, team: str
) -> tuple[Submit, dict[Role, Snapshot]]:
    """The request with each set's snapshot named, and those snapshots by their options."""
    sent, others = dict(asked.pieces or {}), dict[Role, Snapshot]()
    named = {role: text for role in OUTSIDE if isinstance(text := getattr(asked, role), str)}
    if not (named or sent):
        return asked, {}
    named = dict.fromkeys(sent, SENT_ROWS) | named
    if asked.save_as and "represent_from" in named:
        raise BadRequest(
            "--save-as notes the representative of each row that counts, and with --represent-from no row "
            "of the collection does. Use --out and --assignments"
        )
    for role, text in named.items():
        if (text == SENT_ROWS) != (role in sent):
            raise BadRequest(
                f"{spelled_option(role)} needs either a collection, or rows that are sent as `pieces`"
            )
        if role == "avoid_from" and asked.kind == "score":  # it steers only the picking
            sent.pop(role, None)
        elif role not in sent:
            other = others[role] = await take_other(data.snapshots, text, asked.partial, own, team, role)
            check_count(role, sum(other.rows), own.schema.dim)
            named[role] = f"{other.collection}@{other.name}"
    # The sets are files of this one job, so no other job's answer will do.
    return replace(asked, **named, pieces=sent or UNSET, recompute=True), others
