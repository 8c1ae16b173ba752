"""Cuts a sample of any size, piece by piece, to what one task has room for.

Thinning at random would take a small hub's few rows with the rest. So each row goes with its nearest
candidate, and only candidates with many rows give up some. Those that stay then weigh as much as all did.
"""

from collections.abc import Iterable, Iterator

import numpy as np

from medoid.greedy.cells import Search
from medoid.greedy.demand import Demand
from medoid.greedy.evidence import Hubs
from medoid.kernels.codes import Codes, Space, scramble
from medoid.tree.coreset import Sample
from medoid.tree.problem import Problem

BATCHES = 4
"""So many fill the room."""

_PAIRS = 4000  # for each row
_NEAR_FIRST = 8  # a candidate keeps so many near rows for each far one


def sifted(
    problem: Problem, vectors: np.ndarray, space: Space, pieces: Iterable[Sample], room: int, hubs: Hubs
) -> Sample:
    """At most `room` rows, by their numbers, for the candidates with those vectors."""
    sites = space.encode(vectors, problem.threads)
    kept, groups, weights = Sample.none(vectors.shape[1]), np.empty(0, np.int64), np.zeros(2 * len(sites))
    # A row that is very light beside the heaviest arrives with no weight.
    weighty = (piece.where(piece.rows["weight"] > 0) for piece in pieces)
    for batch in _batches(weighty, room // BATCHES + 1):
        batch, group = _grouped(problem, sites, space, batch, hubs)
        weights += np.bincount(group, batch.rows["weight"], len(weights))
        kept, groups = Sample.join([kept, batch]), np.append(groups, group)
        if len(kept) > room:
            stays = _staying(kept, groups, room)
            kept, groups = kept[stays], groups[stays]
    kept.rows["weight"] *= weights[groups] / np.bincount(groups, kept.rows["weight"])[groups]
    return kept[np.argsort(kept.rows["number"], kind="stable")]


def _batches(pieces: Iterable[Sample], size: int) -> Iterator[Sample]:
    """Each search makes its cells anew, so small pieces are searched together."""
    held: list[Sample] = []
    for piece in pieces:
        while len(piece):
            lacking = size - sum(map(len, held))
            held.append(piece[:lacking])
            if len(piece) >= lacking:
                yield Sample.join(held)
                held = []
            piece = piece[lacking:]
    if held:
        yield Sample.join(held)


def _grouped(
    problem: Problem, sites: Codes, space: Space, rows: Sample, hubs: Hubs
) -> tuple[Sample, np.ndarray]:
    """The rows that can count. Group 2 c has those near the candidate c, and 2 c + 1 its others."""
    objective, codes = problem.objective, rows.moved_to(space, problem.threads).codes
    radius, demand = hubs.radius, Demand.of(objective, codes, rows.rows["weight"], rows.rows["opening"])
    effort, limit = (sites, len(codes) * _PAIRS, problem.threads), np.full(len(codes), radius, np.float32)
    search = Search.within(demand, limit, *effort, hubs) if radius else Search.of(codes, *effort)
    owner, distance = (each[:, 0] for each in search.top(sites, 1))
    group = 2 * np.maximum(owner, 0).astype(np.int64)
    if objective.smooth:
        # A candidate's own row must not come to stand for distant ones.
        return rows, group + (distance > (radius or objective.distance_at(rows.rows["ceiling"]) / 2))
    is_near = distance <= objective.reach + max(each.error(objective.reach) for each in (codes, sites))
    return rows.where(is_near), group[is_near]


def _staying(rows: Sample, groups: np.ndarray, room: int) -> np.ndarray:
    """The first few of each group. A row has the same luck everywhere, so regions tend to keep the same."""
    luck = ((scramble(rows.rows["number"]) >> 11) + 1.0) / rows.rows["weight"]
    order = np.lexsort((luck, groups))
    groups = groups[order]
    rank = np.arange(len(order)) - groups.searchsorted(groups)
    turn = np.where(groups % 2, _NEAR_FIRST * rank + 1, rank)
    return order[np.lexsort((luck[order], turn))[:room]]
