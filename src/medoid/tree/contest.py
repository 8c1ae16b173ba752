"""A batch in the form that greedy reads."""

from dataclasses import dataclass, replace

import numpy as np

from medoid.greedy.greedy import Demand, Picks, greedy
from medoid.jobs.request import Request, objective_of
from medoid.kernels.codes import Codes, Space
from medoid.kernels.objectives import Objective
from medoid.kernels.resolution import fit_space
from medoid.rows.placement import mix
from medoid.tree.batch import Batch
from medoid.tree.blur import blurred

_PLACE_BITS = 28
_TRIAL_ROWS = 8192


@dataclass(frozen=True)
class Contest:
    batch: Batch
    objective: Objective
    space: Space
    order: np.ndarray
    """The batch's row behind each candidate. This is keyed-hash order, and settles the last ties."""
    candidates: Codes
    demand: Demand
    """The batch's groups, then its rows listed in `points`."""
    points: np.ndarray
    given: Codes | None
    threads: int

    @staticmethod
    def of(batch: Batch, request: Request, picks: int, given: np.ndarray | None, threads: int) -> "Contest":
        keys = mix(batch.hashes, request.seed) >> _PLACE_BITS << _PLACE_BITS
        keys |= np.arange(len(batch), dtype=np.uint64)
        order = (np.sort(keys) & ((1 << _PLACE_BITS) - 1)).astype(np.int64)
        objective = objective_of(request)
        space = fit_space(batch.vectors.take(order[:_TRIAL_ROWS]), objective, picks, threads)
        places = np.empty_like(order)
        places[order] = np.arange(len(order))
        codes = batch.vectors.encode(space.encode, places, len(batch), threads)
        points, weight = order, batch.weight[order]
        demand = Demand(codes, weight)
        if count := len(groups := batch.groups):
            own = np.flatnonzero(weight)
            rows = groups.mean.encode(space.encode_means, np.arange(count), count + len(own), threads)
            for whole, part in zip(rows.arrays, codes[own].arrays, strict=True):
                whole[count:] = part
            points = order[own]
            demand = Demand(
                rows, np.append(groups.weight, weight[own]), np.pad(groups.variance, (0, len(own)))
            )
        given_codes = space.encode(given, threads) if given is not None and len(given) else None
        return Contest(batch, objective, space, order, codes, demand, points, given_codes, threads)

    def chosen(self, picks: Picks) -> Batch:
        return self.batch.take(self.order[picks.index])

    def among_first(self, rows: int) -> "Contest":
        """The contest on a uniform sample, for a batch without groups."""
        order, codes = self.order[:rows], self.candidates[:rows]
        demand = Demand(codes, self.batch.weight[order])
        return replace(self, order=order, points=order, candidates=codes, demand=demand)

    def pick(self, count: int, effort: float = 1.0) -> Picks:
        batch = self.batch
        return greedy(
            self.candidates,
            self.demand,
            blurred(self.objective, batch.groups),
            count,
            given=self.given,
            stands_for=batch.stands_for[self.order],
            effort=effort,
            threads=self.threads,
        )

    def pick_in_two_steps(self, first: int, count: int, effort: float) -> Picks:
        """Greedy spends little on the first few of many picks. Here they get a search of their own."""
        head = self.pick(first, effort)
        sites = self.candidates[head.index]
        given = sites if self.given is None else Codes.concatenate([self.given, sites])
        picks = head.then(replace(self, given=given).pick(count - first, effort / 4))
        # Picks that gain nothing fill the list, and may repeat earlier ones.
        index, repeated = picks.index.copy(), first + np.flatnonzero(np.isin(picks.index[first:], head.index))
        index[repeated] = np.setdiff1d(np.arange(count), index)[: len(repeated)]
        return replace(picks, index=index)
