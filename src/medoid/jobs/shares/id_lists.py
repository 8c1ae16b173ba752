"""Several lists of IDs for one option. Each must name a row, so that none misses behind the others."""

from collections.abc import Mapping, Sequence

import pyarrow as pa

from medoid.errors import BadRequest
from medoid.jobs.request import Request
from medoid.rows.ids import show_id

Lists = Mapping[str, Sequence[pa.Array]]


def that_must_match(request: Request, lists: Lists) -> list[tuple[pa.Array, BadRequest]]:
    """Each such list, with its refusal. The job itself checks a lone list, and every given ID."""
    exempt = {"ids", "given", *["exclude"] * request.allow_unmatched_exclude}
    return [
        (ids, _unmatched(name, number, ids))
        for name, several in lists.items()
        for number, ids in enumerate(several, 1)
        if len(several) > 1 and len(ids) and name not in exempt
    ]


def union(several: Sequence[pa.Array]) -> pa.Array:
    return several[0] if len(several) == 1 else pa.concat_arrays(several).unique()


def _unmatched(name: str, number: int, ids: pa.Array) -> BadRequest:
    allow = "add --allow-unmatched-exclude (allow_unmatched_exclude in Python and over HTTP)"
    return BadRequest(
        f"no ID of list {number} of --{name.replace('_', '-')}, which begins with {show_id(ids[0].as_py())}, "
        f"is in the snapshot. If that is expected, {allow if name == 'exclude' else 'leave the list out'}"
    )
