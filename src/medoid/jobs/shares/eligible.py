"""Which rows of a share count toward the objective, and how much."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.errors import BadRequest
from medoid.jobs.request import ID_LISTS, REST
from medoid.jobs.shares import guests, strata
from medoid.jobs.tasks import Inputs, Job
from medoid.rows.filters import filter_mask
from medoid.rows.schema import HASH, ID, VECTOR

# Far enough from float64's end that no sum of weights overflows.
MAX_WEIGHT = 1e100


def id_lists(job: Job) -> tuple[str, ...]:
    """The attachments that the functions here read."""
    return tuple(name for name in ID_LISTS if name in job.attachments)


def counted(job: Job, inputs: Inputs) -> np.ndarray:
    """Marks the rows that count in the value."""
    if job.request.represent_from:
        return guests.in_role(inputs.share, guests.TARGET)
    return _eligible(job, inputs) & _in_role(job, inputs, "represent")


def allowed(job: Job, inputs: Inputs) -> np.ndarray:
    """Marks the rows that can be picked, unless they are given."""
    return _eligible(job, inputs) & _in_role(job, inputs, "candidates")


def weighty(job: Job, inputs: Inputs) -> np.ndarray:
    """Marks the rows that count, and have some weight."""
    assert inputs.share is not None
    keep = counted(job, inputs)
    if (values := weights(job, inputs.share, keep)) is not None:
        keep[np.flatnonzero(keep)] = values > 0
    return keep


def _eligible(job: Job, inputs: Inputs) -> np.ndarray:
    passing = _passing(job, inputs, None if inputs.all_pass else job.request.where)
    return passing & ~listed(inputs, "exclude") & guests.in_role(inputs.share, guests.OWN)


def _in_role(job: Job, inputs: Inputs, role: str) -> np.ndarray:
    expression = getattr(job.request, role)
    marks = ~_in_role(job, inputs, "represent") if expression == REST else _passing(job, inputs, expression)
    return marks & listed(inputs, f"{role}_ids") if f"{role}_ids" in job.attachments else marks


def _passing(job: Job, inputs: Inputs, expression: str | None) -> np.ndarray:
    assert inputs.share is not None
    return (
        filter_mask(expression, inputs.share, job.schema) if expression else np.ones(len(inputs.share), bool)
    )


def check_matched(job: Job, points: int, allowed: int | None = None) -> None:
    """Refuses filters and lists that leave no row to count, or none to pick."""
    for count, role in ((points, "represent"), (allowed, "candidates")):
        filters = [each for each in (job.request.where, getattr(job.request, role)) if each]
        causes = [f"the filter {each!r}" for each in filters if each != "true"]
        causes += [f"the list --{role}-ids"] * (f"{role}_ids" in job.attachments)
        if count == 0 and causes:
            besides = " that is not excluded" if job.attachments.get("exclude") else ""
            raise BadRequest(f"{' together with '.join(causes)} matches no row{besides}")
    if not points and job.attachments.get("exclude") and any(job.rows):
        raise BadRequest("the list --exclude leaves no row")


def must_exclude(job: Job) -> bool:
    return bool(job.attachments.get("exclude")) and not job.request.allow_unmatched_exclude


def check_exclude_matched(job: Job, matched: int, examples: pa.ChunkedArray) -> None:
    """A list that names no row is most likely spelled differently, and what it meant would be picked."""
    if must_exclude(job) and not matched:
        like = f", whose IDs look like {examples[0].as_py()!r}" if len(examples) else ""
        raise BadRequest(
            f"no ID to exclude is in the snapshot{like}. If that is expected, add "
            "--allow-unmatched-exclude (allow_unmatched_exclude in Python and over HTTP)"
        )


def given(inputs: Inputs) -> np.ndarray:
    """Marks the rows that are already chosen."""
    return listed(inputs, "given") | guests.in_role(inputs.share, guests.GIVEN)


def points(share: pa.Table, keep: np.ndarray) -> pa.Table:
    """The marked rows, without their attributes."""
    table = strata.columns(share, ID, HASH, VECTOR)
    return table if keep.all() else table.take(np.flatnonzero(keep))


def weights(job: Job, share: pa.Table, keep: np.ndarray) -> np.ndarray | None:
    """The weights of the marked rows, or None if the request names no weight column."""
    name = job.request.weight
    if name is None:
        return None
    rows = np.flatnonzero(keep)
    values = share[name].to_numpy()[rows].astype(np.float64)  # a null becomes NaN
    bad = rows[~((values >= 0) & (values <= MAX_WEIGHT))]
    if len(bad):
        value = share[name][bad[0]].as_py()
        raise BadRequest(
            f"the weight column {name!r} is {'null' if value is None else value} for ID "
            f"{share[ID][bad[0]].as_py()!r}; weights must be from 0 to {MAX_WEIGHT:g}. "
            "A filter can leave such rows out"
        )
    return values


def has_id(share: pa.Table, ids: pa.ChunkedArray) -> np.ndarray:
    """Marks the rows that `ids` names. The shorter side is hashed, so a long list costs one read."""
    marks = np.zeros(len(share), bool)
    if len(ids) >= len(share):
        marks[pc.index_in(ids, share[ID]).drop_null().to_numpy()] = True
    elif len(ids):
        marks |= pc.is_in(share[ID], ids).to_numpy()
    return marks


def listed(inputs: Inputs, attachment: str) -> np.ndarray:
    """Marks the rows that a list names."""
    assert inputs.share is not None
    ids = inputs.attachments.get(attachment)
    return np.zeros(len(inputs.share), bool) if ids is None else has_id(inputs.share, ids.column(0))
