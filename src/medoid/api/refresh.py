"""What a refresh takes from the earlier result, in process and on a cluster."""

from collections.abc import Mapping, Sequence
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
from msgspec import UNSET

from medoid.api.collections import AUTOMATIC
from medoid.api.jobs import Cited, Result
from medoid.errors import BadRequest, TooLarge
from medoid.jobs.request import MAX_K, OUTSIDE, SENT_ROWS, spelled_option
from medoid.jobs.score.summary import RESULT_COLUMNS
from medoid.rows.ids import cast_ids
from medoid.rows.schema import Schema

_GROUPING = "balance", "stratify", "group_parameters"
_OUTDATES = {
    "objective": ("gamma", "threshold", "group_parameters"),
    "gamma": ("group_parameters",),
    "threshold": ("group_parameters",),
    "balance": _GROUPING,
    "stratify": _GROUPING,
}


def followed(read: Cited, pinned: Sequence[Cited] = ()) -> str:
    """What a job that repeats another reads: a named or pinned snapshot again, and else the present."""
    is_same = read in pinned or not read.snapshot.startswith(AUTOMATIC)
    return read.collection + f"@{read.snapshot}" * is_same


def inherited(earlier: Result, anew: Mapping[str, Any]) -> dict[str, Any]:
    """The earlier job's options, but for its lists of IDs and for those that are given anew."""
    if not earlier.request.k:
        raise BadRequest(f"the job {earlier.job!r} only scored a list, so it has no picks to refresh")
    fields = msgspec.structs.asdict(earlier.request)
    outdated = [
        each for name in _OUTDATES if anew.get(name, fields[name]) != fields[name] for each in _OUTDATES[name]
    ]
    outdated += list(anew.get("pieces") or ())
    for role in (role for role in OUTSIDE if fields[role] == SENT_ROWS and role not in (*anew, *outdated)):
        raise list_is_gone(role, "a result does not hold those rows")
    fields |= {"refresh": earlier.job, "given_where": earlier.given_where}
    fields["with_"] = [
        followed(each, earlier.pinned) for each in earlier.reads if each.role == "with"
    ] or None
    fields |= {each.role: followed(each, earlier.pinned) for each in earlier.reads if each.role in OUTSIDE}
    return {
        name: value
        for name, value in fields.items()
        if value is not None and value is not UNSET and name not in (*anew, *outdated)
    }


def lists_to_inherit(earlier: Result, anew: Mapping[str, Any]) -> list[str]:
    """The list "given" also has the rows of `given_where`, and may have had no others."""
    is_filters = earlier.given_where and (
        "given_where" in anew if earlier.given_list is None else not earlier.given_list
    )
    return [name for name in earlier.lists if name not in anew and not (name == "given" and is_filters)]


def list_is_gone(name: str, why: str, earlier: Result | None = None) -> BadRequest:
    is_unknown = name == "given" and earlier and earlier.given_where and earlier.given_list is None
    option = spelled_option(name) + " or --given-where" * bool(is_unknown)
    return BadRequest(f"the earlier job had {option}, and {why}. Give that option again")


def earlier_picks(ids: Any, gains: Sequence[float], represents: Sequence[float], schema: Schema) -> pa.Table:
    """As the job's list "refresh"."""
    if len(ids) > MAX_K:
        raise TooLarge(f"an earlier result has at most {MAX_K:,} picks, not {len(ids):,}")
    if not len(ids) == len(gains) == len(represents):
        raise BadRequest("refresh_ids, refresh_gains and refresh_represents must be of one length")
    table = pa.table(
        [cast_ids(ids, schema.id_type), np.array(gains, np.float64), np.array(represents, np.int64)],
        names=list(RESULT_COLUMNS),
    )
    if len(table.column(0).unique()) < len(table):
        raise BadRequest("the earlier result names a pick more than once")
    return table
