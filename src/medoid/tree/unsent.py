"""A root's search for hubs among the rows that its leaves have not sent, because it has no room for all.

It reads them in pieces, and does for each what a leaf would, with the whole sample to judge by.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.greedy.cells import near
from medoid.greedy.greedy import earned
from medoid.greedy.shortlist import possible_hubs
from medoid.greedy.tuning import TUNING as GREEDY
from medoid.tree import root
from medoid.tree.coreset import Candidates, Role, Sample
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING


@dataclass(frozen=True)
class Piece:
    rows: Candidates
    """Those that may be picked."""
    twins: np.ndarray
    share: float
    """Of all the rows."""


def with_hubs(
    problem: Problem,
    picks: Candidates,
    pool: Candidates,
    twins: np.ndarray,
    sample: Sample,
    judges: root.Judges,
    pieces: Iterable[Piece],
) -> Candidates:
    """Picks that are no worse than those from the pool. It holds about as many other candidates."""

    def share_of(each: Candidates) -> float:
        return earned(problem.encode(judges.space, each.vectors), judges.demand, problem.threads)

    evidence = problem.evidence(share_of(picks), judges.demand.mean_score)
    if evidence.is_safe:
        return picks
    own = pc.index_in(picks.ids, pool.ids).to_numpy()
    tables, numbers = [picks.to_table()], [twins[own]]
    home = sample.where(sample.rows["role"] == Role.HOME)
    opening, space = home.demand(problem)
    pairs = TUNING.leaf_pairs[1]
    sites = space.encode(picks.vectors, problem.threads)
    left = opening.capped(near(opening.codes, sites, len(opening) * pairs, problem.threads)[1])
    for piece in pieces:
        if not len(piece.rows):
            continue
        codes, demand = problem.encode(space, piece.rows.vectors), replace(left, own=home.owners(piece.twins))
        effort = problem.effort(max(len(codes), len(demand)) * pairs).at_least(GREEDY.least_pairs)
        hubs = evidence.hubs(opening.left, 1 / piece.share)
        found = possible_hubs(codes, demand, np.arange(0), hubs, effort)
        found = found[: math.ceil(len(pool) * piece.share)]
        found = found[~pc.is_in(piece.rows.ids.take(found), picks.ids).to_numpy(zero_copy_only=False)]
        tables.append(piece.rows[found].to_table())
        numbers.append(piece.twins[found])
    more = Candidates.of(pa.concat_tables(tables))
    better = root.of_coresets(problem, more, np.concatenate(numbers), sample)
    return better if share_of(better) > evidence.earned else picks
