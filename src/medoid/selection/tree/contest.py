"""A batch in the form that greedy reads, and the summaries made from its picks."""

from dataclasses import dataclass, replace

import numpy as np

from medoid.rows.placement import mix
from medoid.selection.codes import Codes, Space, group_sums
from medoid.selection.greedy import Demand, Picks, greedy
from medoid.selection.kernels import nearest
from medoid.selection.objectives import Objective, objective_of
from medoid.selection.request import Request
from medoid.selection.resolution import fit_space
from medoid.selection.tree.batch import Batch, Groups

_PLACE_BITS = 28
_REGROUPINGS = 1


@dataclass(frozen=True)
class Contest:
    batch: Batch
    """In keyed-hash order, which settles the last ties."""
    objective: Objective
    space: Space
    candidates: Codes
    demand: Demand
    given: Codes | None
    threads: int

    @staticmethod
    def of(batch: Batch, request: Request, picks: int, given: np.ndarray | None, threads: int) -> "Contest":
        objective = objective_of(request)
        keys = mix(batch.hashes, request.seed) >> _PLACE_BITS << _PLACE_BITS
        keys |= np.arange(len(batch), dtype=np.uint64)
        batch = batch.reorder((np.sort(keys) & ((1 << _PLACE_BITS) - 1)).astype(np.int64))
        space = fit_space(batch.vectors, objective, picks, threads)
        codes = space.encode(batch.vectors, threads)
        demand = Demand(codes, batch.weight)
        if (groups := batch.groups) is not None:
            demand = Demand(space.encode_means(groups.mean, threads), groups.weight, groups.variance)
        given_codes = space.encode(given, threads) if given is not None and len(given) else None
        return Contest(batch, objective, space, codes, demand, given_codes, threads)

    def pick(self, count: int) -> Picks:
        return greedy(
            self.candidates,
            self.demand,
            self.objective,
            count,
            given=self.given,
            stands_for=self.batch.weight,
            threads=self.threads,
        )

    def with_own_groups(self, picks: Picks) -> Batch:
        """The picks, each with the demand that it covers."""
        rows, owner = picks.index, picks.owner.copy()
        if not self.objective.smooth:
            covered = owner >= 0
            weight = np.bincount(owner[covered], self._weight[covered], len(rows)).astype(np.float64)
            return replace(self.batch.take(rows), weight=weight)
        if len(stray := np.flatnonzero(owner < 0)):
            owner[stray] = nearest(self.demand.codes[stray], self.candidates[picks.index], self.threads)[0]
        groups = self._groups(owner, len(rows))
        return replace(self.batch.take(rows), weight=groups.weight, groups=groups)

    def with_groups(self, picks: Picks, count: int) -> Batch:
        """The picks, and all the demand in at most `count` groups that start from the best of them."""
        codes = self.demand.codes
        group = np.arange(len(codes))
        if len(codes) > count:
            seeds = np.append(picks.index, np.setdiff1d(np.arange(len(self.candidates)), picks.index))[:count]
            group = nearest(codes, self.candidates[seeds], self.threads)[0]
            for _ in range(_REGROUPINGS):
                groups = self._groups(group, count)
                centres = self.space.encode_means(groups.mean[np.unique(group)])
                group = nearest(codes, centres, self.threads)[0]
        groups = self._groups(group, min(count, len(codes)))
        return replace(
            self.batch.take(picks.index), weight=picks.gain, groups=groups[np.flatnonzero(groups.weight > 0)]
        )

    @property
    def _weight(self) -> np.ndarray:
        return self.batch.weight if self.batch.groups is None else self.batch.groups.weight

    def _groups(self, group: np.ndarray, count: int) -> Groups:
        batch, weight = self.batch, self._weight
        if batch.groups is None:
            sums, squares = group_sums(batch.vectors, self.objective.unit, group, count, weight, self.threads)
        else:
            sums, squares = group_sums(batch.groups.mean, False, group, count, weight, self.threads)
            squares += np.bincount(group, weight * batch.groups.variance, count)
        total = np.bincount(group, weight, count)
        divisor = np.where(total > 0, total, 1)
        means = sums / divisor[:, None]
        variance = np.maximum(squares / divisor - (means * means).sum(axis=1), 0)
        return Groups(total, means.astype(np.float32), variance.astype(np.float32))
