"""A share's core-set: its greedy picks, and a sample of its demand. Both routings send the same one."""

import math
from dataclasses import dataclass

import msgspec
import numpy as np

from medoid.greedy.demand import Residual
from medoid.kernels import coarse, search
from medoid.kernels.codes import Space, spread, total
from medoid.tree.coreset import ROW, Role, Sample, demand_urn
from medoid.tree.evidence import Evidence
from medoid.tree.leaf_greedy import LeafGreedy
from medoid.tree.outlook import losses_beaten_by
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING

_TRIAL_PAIRS = 1 << 18


class Quota(msgspec.Struct, frozen=True, array_like=True):
    """One leaf's part of what all may send."""

    leaves: int
    whole: int
    """A share of up to this many rows is sent as it is."""
    picks: int
    rows: int
    judges: int
    visits: float
    pool: int
    """The offers that the root will take."""
    edges: int
    """The edges that the root has room for, of this leaf's rows."""


@dataclass(frozen=True)
class Coreset:
    picks: np.ndarray
    """Rows of the share."""
    finalist: np.ndarray
    """The leaf's own answer: k rows, or all."""
    sample: Sample
    bits: int
    """For each number of a sampled row."""
    evidence: Evidence
    left: float
    """The weight that is left to gain."""


def coreset(
    problem: Problem, vectors: np.ndarray, weight: np.ndarray | None, quota: Quota, shared: Space
) -> Coreset:
    """`shared` is the frame's space."""
    k, threads, everything = problem.k, problem.threads, np.arange(len(vectors))
    opening, unit, space = problem.fitted_opening(vectors, weight, shared)
    left = total(opening.at_stake)

    seeds = _seed_count(min(k, len(vectors)))
    greedy = LeafGreedy(problem, opening, quota.leaves, seeds)
    # With few picks a longer trial is cheap, and fewer leaves search for hubs by bad luck.
    trial = max(TUNING.trial_rows, min(len(vectors) // 64, _TRIAL_PAIRS // k))
    held_out, times = opening.urn.draw(min(trial, len(vectors) // 4 + 1), problem.salt(4))
    sends_all = len(vectors) <= max(quota.whole, quota.picks)
    chosen, best = greedy.picks(
        min(quota.picks, len(vectors) // 4 + 1) if sends_all else quota.picks, held_out
    )
    finalist = _distinct([greedy.seeds, best, chosen, everything[:k]], k)
    evidence = Evidence(problem.objective, k, _earned(problem, vectors, opening, held_out, times, finalist))

    picks: np.ndarray | None = None
    if not sends_all:
        sent_seeds = spread(greedy.seeds, -(-TUNING.seed_copies * seeds // quota.leaves))
        picks = _distinct(
            [spread(sent_seeds, quota.picks // 4), chosen, everything[: quota.picks]], quota.picks
        )
        if not evidence.is_safe:
            hubs = greedy.possible_hubs(evidence.among(opening), left)
            picks = None if hubs is None else _distinct([picks, hubs, greedy.seeds], len(vectors))
    picks = everything if picks is None else picks

    sharp = min(TUNING.sharp_rows, TUNING.sharp_numbers // vectors.shape[1])
    count = max(
        quota.rows,
        -(-evidence.rows // quota.leaves),
        sharp // quota.leaves * (not problem.objective.smooth),
    )
    sampled, rows = _draw(problem, opening, greedy.seeded, count, quota.judges)
    rows["weight"] *= unit
    held_out = spread(held_out, TUNING.trial_rows)
    near = opening.take(held_out)
    edges = quota.edges / max(min(count, opening.urn.count), 1) / quota.pool
    rivals = [edges, min(TUNING.phantom_picks / k, edges)]
    rows["ceiling"], rows["phantom"] = losses_beaten_by(rivals, opening, sampled, held_out, chosen, threads)

    # Under a threshold, rounding can make or break a hub, so a search for hubs needs the rows as they are.
    is_fine = space is shared and shared.centre is not None and (evidence.is_safe or problem.objective.smooth)
    wire = shared if is_fine else Space(shared.unit, None)
    codes = opening.codes[sampled] if is_fine else wire.encode(vectors[sampled], threads)
    is_rough = is_fine and evidence.is_safe and problem.objective.smooth
    bits = _fewest_bits(near, opening, chosen) if is_rough else 8
    return Coreset(picks, finalist, Sample(codes, wire, rows), bits, evidence, left * unit)


def _seed_count(k: int) -> int:
    few, many = TUNING.picks_per_seed
    return min(max(k - TUNING.unseeded_picks, 0) // few, max(k // many, TUNING.many_seeds))


def _distinct(lists: list[np.ndarray], count: int) -> np.ndarray:
    """The first `count` different rows."""
    rows = np.concatenate(lists)
    return rows[np.sort(np.unique(rows, return_index=True)[1])[:count]]


def _earned(
    problem: Problem,
    vectors: np.ndarray,
    opening: Residual,
    held_out: np.ndarray,
    times: np.ndarray,
    picks: np.ndarray,
) -> float:
    """The share of what is left that the picks gain on rows that had no say in them."""
    if not len(held_out):
        return 1.0
    trial = opening.take(held_out, times)
    found = search.top(trial.codes, opening.codes[picks], 2, problem.threads)[0]
    nearest = np.where(picks[found[:, 0]] == held_out, found[:, 1], found[:, 0])
    loss = np.where(nearest < 0, 1, problem.true_loss(vectors[held_out], vectors[picks[nearest]]))
    return math.fsum((trial.weight * np.maximum(trial.loss - loss, 0)).tolist()) / math.fsum(
        trial.at_stake.tolist()
    )


def _draw(
    problem: Problem, opening: Residual, seeded: Residual, count: int, judges: int
) -> tuple[np.ndarray, np.ndarray]:
    """The demand, then the judges."""
    urn = demand_urn(opening, seeded)
    draws = urn.draw(count, problem.salt(5)), urn.draw(judges, problem.salt(6))
    sampled, times = map(np.concatenate, zip(*draws, strict=True))
    rows = np.zeros(len(sampled), ROW)
    rows["role"][len(draws[0][0]) :] = Role.JUDGE
    rows["weight"], rows["opening"] = opening.weight[sampled] * times, opening.loss[sampled]
    return sampled, rows


def _fewest_bits(trial: Residual, opening: Residual, picks: np.ndarray) -> int:
    if len(picks) < 2 or not len(trial):
        return 8
    found, distance = search.top(trial.codes, opening.codes[picks], 2)
    sites, true = opening.codes[picks[found[:, 1]]], distance[:, 1].astype(np.float64)
    for bits in (2, 4):
        error = (search.row_distances(coarse.rounded(trial.codes, bits), sites) - true) / np.maximum(
            true, 1e-30
        )
        if math.fsum(np.minimum(error * error, 1).tolist()) <= TUNING.coarse_error**2 * len(trial):
            return bits
    return 8
