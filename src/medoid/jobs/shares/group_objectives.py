"""The objective of each group. `group_parameters` gives some groups a gamma or threshold of their own."""

from collections.abc import Iterator

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.jobs.request import PARAMETERS, Request, objective_of
from medoid.jobs.shares import strata
from medoid.kernels import exact
from medoid.kernels.exact import Cover
from medoid.kernels.objectives import Coverage, Objective
from medoid.rows.schema import VECTOR, to_matrix


def names(groups: pa.ChunkedArray) -> pa.ChunkedArray:
    """As a request spells them."""
    return groups.cast(pa.large_string())


def listed(request: Request) -> list[Objective]:
    """That of each of the `group_parameters`, and last that of all other groups."""
    name = PARAMETERS.get(request.objective, "")
    own = (msgspec.structs.replace(request, **{name: number}) for _, number in request.group_parameters or ())
    return [objective_of(each) for each in (*own, request)]


def places(request: Request, table: pa.Table) -> np.ndarray:
    """For each row, the place of its objective in `listed`."""
    if not request.group_parameters:
        return np.zeros(len(table), int)
    named = pa.array((name for name, _ in request.group_parameters), pa.large_string())
    values = pa.chunked_array([table[strata.GROUP].unique()])
    return pc.index_in(names(values), named).fill_null(len(named)).to_numpy()[strata.numbers(table, values)]


def cover(
    request: Request, points: pa.Table, picks: pa.Table, weights: np.ndarray | None, threads: int
) -> Cover:
    """As `strata.cover`, with each group under its own objective."""
    objectives = listed(request)
    if len(objectives) == 1:
        return strata.cover(objectives[0], points, picks, weights, threads)
    vectors, centres = to_matrix(points[VECTOR]), to_matrix(picks[VECTOR])
    nothing = exact.sums_of(np.zeros(len(picks)))
    whole = Cover(nothing, np.full(len(points), -1, np.int32), *np.zeros((2, len(points))))
    for objective, rows, own, groups in _by_objective(request, objectives, points, picks):
        part = None if weights is None else weights[rows]
        found = exact.cover(objective, vectors[rows], centres[own], part, threads, groups)
        whole.sums[own], whole.nearest[rows] = found.sums, np.append(own, -1)[found.nearest]
        whole.similarity[rows], whole.closeness[rows] = found.similarity, found.closeness
    return whole


def gains_over(
    request: Request,
    closeness: np.ndarray,
    points: pa.Table,
    candidates: pa.Table,
    threads: int,
    in_turn: bool = False,
) -> np.ndarray:
    """As `exact.gains_above`, for points that have a "weight"."""
    vectors, offered = to_matrix(points[VECTOR]), to_matrix(candidates[VECTOR])
    gains, weight = np.zeros(len(candidates)), points["weight"].to_numpy()
    for objective, rows, own, groups in _by_objective(request, listed(request), points, candidates):
        if len(own):
            gains[own] = exact.gains_above(
                objective,
                closeness[rows],
                vectors[rows],
                offered[own],
                weight[rows],
                threads,
                groups,
                in_turn,
            )
    return gains


def _by_objective(
    request: Request, objectives: list[Objective], points: pa.Table, picks: pa.Table
) -> Iterator[tuple[Objective, np.ndarray, np.ndarray, exact.Groups | None]]:
    """Each that has points: their places, those of its picks, and the groups of both if it has several."""
    members = (strata.members(places(request, each), len(objectives)) for each in (points, picks))
    for objective, rows, own in zip(objectives, *members, strict=True):
        groups = None
        # Every objective but the last is that of one group.
        if objective is objectives[-1] and strata.GROUP in points.column_names:
            values = pa.chunked_array([picks[strata.GROUP].unique()])
            groups = strata.numbers(points, values)[rows], strata.numbers(picks, values)[own]
        if len(rows):
            yield objective, rows, own, groups


def scores(
    request: Request, points: pa.Table, found: Cover, among: np.ndarray | slice = slice(None)
) -> np.ndarray:
    """Of the points, or those in these places, from their cover under any of the request's objectives."""
    objectives, each = listed(request), scores_under(objective_of(request), found)
    for objective, rows in zip(
        objectives, strata.members(places(request, points)[among], len(objectives) - 1), strict=False
    ):
        closeness = found.closeness[rows]
        each[rows] = (
            closeness >= objective.threshold
            if isinstance(objective, Coverage)
            else objective.score(-closeness)
        )
    return each


def losses(request: Request, points: pa.Table, closeness: np.ndarray) -> np.ndarray:
    """One less the points' scores, from the closeness of their cover. It keeps the smallest losses."""
    objectives, each = listed(request), np.empty(len(points))
    for objective, rows in zip(
        objectives, strata.members(places(request, points), len(objectives)), strict=True
    ):
        if isinstance(objective, Coverage):
            each[rows] = closeness[rows] < objective.threshold
        else:
            each[rows] = objective.loss(2 - 2 * closeness[rows] if objective.unit else -closeness[rows])
    return each


def scores_under(objective: Objective, found: Cover) -> np.ndarray:
    each = found.similarity >= objective.threshold if isinstance(objective, Coverage) else found.similarity
    return np.where(found.nearest < 0, 0.0, each).clip(0, 1)
