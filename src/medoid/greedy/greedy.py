"""Greedy facility location on one machine, for any k.

Small inputs get plain greedy. For large ones a few candidates for each pick are shortlisted, greedy picks
among those, and swaps improve its answer. If that does not prove half of greedy, hubs are searched for.
"""

import math
from dataclasses import replace

import numpy as np
import numpy.ma  # np.unique would load it at first use, in each of a thousand forked nodes

from medoid.greedy.cells import Search, sketched_if_safe
from medoid.greedy.demand import Demand
from medoid.greedy.evidence import Evidence, Hubs
from medoid.greedy.graph import EXACT, Graph
from medoid.greedy.race import raced, raced_shortlist
from medoid.greedy.settle import by_greedy, by_swaps, promising
from medoid.greedy.shortlist import Effort, hub_rows, possible_hubs, stand_ins
from medoid.greedy.tuning import TUNING
from medoid.kernels import search, sketches
from medoid.kernels.codes import Codes, Traced, total
from medoid.kernels.exact import cover
from medoid.kernels.objectives import Coverage

_TRIAL_ROWS, _SERVED_ROWS = 2048, 32


def is_small(candidates: Codes, demand: Demand) -> bool:
    """Whether they get plain greedy, whose order is also the best ranking."""
    return len(candidates) * demand.urn.count <= TUNING.exact_pairs


def greedy(
    candidates: Codes,
    demand: Demand,
    k: int,
    threads: int = 1,
    is_hurried: bool = False,
    bars_rows: bool = False,
) -> np.ndarray:
    """min(k, candidates) distinct picks. Those that gain nothing come last, and the first wins ties.

    One of many small searches `is_hurried`. If it `bars_rows`, the candidates may be unlike the demand.
    """
    k, everything = min(k, len(candidates)), np.arange(len(candidates))
    if is_small(candidates, demand) or not k:
        demand = demand.take(*demand.urn.draw(len(demand)))
        near, room = Search(demand.codes, threads), len(candidates) * len(demand)
        graph = Graph.of(candidates, everything, demand, demand.limit, room, near, is_sharp=True)
        assert graph
        picks = graph.greedy(demand.weight, demand.loss, k, threads, EXACT).index
    else:
        least = TUNING.least_pairs / max(candidates.pair_cost / 4, 1) / (16 if is_hurried else 1)
        picks = _searched(candidates, demand, k, Effort(least, 0, threads), is_hurried, bars_rows)
    return np.append(picks, np.delete(everything, picks)[: k - len(picks)])


def losses(picks: Codes, rows: Demand, threads: int) -> np.ndarray:
    """What each row has at stake after the picks, as exactly as the codes or their sketch can tell."""
    if not len(picks):
        return rows.at_stake
    if not (isinstance(picks, Traced) and isinstance(rows.codes, Traced)):
        distance = sketches.top(rows.codes, picks, 2, threads, None)[1][:, 0]
    elif isinstance(rows.objective, Coverage) and rows.objective.is_finer_than_floats:
        points, centres = (each.vectors.take(each.origin, axis=0) for each in (rows.codes, picks))
        cosine = cover(rows.objective, points, centres, None, threads).closeness
        distance = np.where(cosine >= rows.objective.threshold, np.float32(0), np.float32(np.inf))
    else:
        nearest = search.nearest(rows.codes, picks, threads)[0]
        distance = search.row_distances(rows.codes.exact(np.arange(len(rows))), picks.exact(nearest))
    return rows.capped(distance).at_stake


def earned(picks: Codes, trial: Demand, threads: int) -> float:
    """The share of what the rows have at stake that the picks gain."""
    return 1 - total(losses(picks, trial, threads)) / trial.left if trial.left else 1.0


def barred_draws(k: int) -> int:
    """So many that dozens of a trial's rows meet another of their own hub's."""
    return max(k // 8, 256)


def by_barred(rows: Demand, k: int, picks: Codes, trial: Demand, threads: int) -> float:
    """The sum of what each of k drawn rows would add to the picks, if it is no candidate. As a share.

    The draw is by stake. So under a smooth objective no k hubs earn more from such rows than the root of
    this and of what the picks earn.
    """
    if not (rows.objective.smooth and rows.left and trial.left):
        return 0.0
    drawn = rows.take(*rows.urn.draw(barred_draws(k), 3))
    if not len(drawn := drawn.take(np.flatnonzero(drawn.own < 0))):
        return 0.0
    served = replace(trial.served(picks, threads) if len(picks) else trial, own=np.full(len(trial), -1))
    gains = served.rough_gains(drawn.codes, threads).astype(np.float64)
    return min(k * total(gains * drawn.at_stake) / rows.left / trial.left, 1.0)


def _searched(
    candidates: Codes, demand: Demand, k: int, effort: Effort, is_hurried: bool, bars_rows: bool
) -> np.ndarray:
    """`effort` is the least for any step."""
    threads, rows = effort.threads, max(TUNING.rows_per_pick * k, TUNING.least_rows)
    listing = effort.at_least(len(candidates) * TUNING.shortlist_pairs * min(math.sqrt(max(k / 2500, 1)), 4))
    if demand.objective.smooth:
        settled = 3 * min(len(demand), rows) * _settling_pairs(k)
        pairs = max(settled, 4 * min(effort.pairs, len(demand) * len(candidates)))
        codes, candidates = sketched_if_safe(demand.codes, candidates, pairs, threads, picks=k)
        demand = replace(demand, codes=codes)
    # With few picks too many pairs pass a screen. So sketches alone find the places, and races the picks.
    seen = sketches.alone if k <= TUNING.few_picks else lambda codes: codes
    sites, pool = seen(candidates), np.arange(len(candidates))
    if (wanted := TUNING.shortlist_per_pick * k + 50 * math.isqrt(k)) < len(candidates):
        count = max(min(k, len(candidates) // TUNING.rows_per_stand_in), 1)
        stand, left = stand_ins(sites, replace(demand, codes=seen(demand.codes)), count, rows // 2, listing)
        pool = np.union1d(stand, raced_shortlist(sites, left, k, wanted, listing))

    urn = demand.fair_urn(k, threads, sketches.alone(demand.codes)) if demand.urn.count > rows else demand.urn
    sample = demand.take(*urn.draw(rows)) if urn.count > rows else demand.drawn(len(demand))
    settling, is_long = effort.at_least(len(sample) * _settling_pairs(k)), candidates.sketch is not None
    few = sample.drawn(max(TUNING.first_rows_per_pick[is_long] * k, TUNING.least_rows // 4))
    rough = settling.times(len(few) / len(sample))
    picks, rivals = by_greedy(sites, pool, replace(few, codes=seen(few.codes)), k, rough)
    picks = picks if len(picks) else pool[:1]
    if k <= TUNING.few_picks and not is_hurried:
        heat = effort.at_least(listing.pairs / 4).times(1 / 4)
        if not demand.objective.smooth:
            # Under a threshold a near miss tells nothing, and the best candidate may only be the luckiest.
            few = sample = demand.take(*urn.draw(2 * rows))
            heat, rough = heat.times(TUNING.threshold_effort), settling
        picks = _improved(candidates, picks, rivals, sample, len(few), k, heat, rough)
    pool = np.concatenate([picks, rivals, promising(candidates, picks, sample, settling)])

    evidence = Evidence(demand.objective, k, _share(candidates[picks], demand, threads), demand.mean_score)
    if bars_rows and evidence.is_safe:
        trial = demand.drawn(_TRIAL_ROWS, 1)
        evidence = replace(evidence, barred=by_barred(demand, k, candidates[picks], trial, threads))
    if (hubs := evidence.hubs(demand.left)).radius:
        if (more := evidence.rows(4 * TUNING.rows_per_hub)) > rows:
            sample = demand.take(*urn.draw(more))
        pool = np.append(pool, possible_hubs(candidates, sample, picks, hubs, listing))
    found = by_swaps(candidates, np.unique(pool), sample, picks, k, settling, hubs)
    if not (hubs.radius and demand.objective.smooth):
        return found
    # A search for hubs leaves faint edges out, and the picks in hand may have lived on those.
    judges = sample.drawn(max(hub_rows(sample, hubs), TUNING.least_rows), 2)
    return min(found, picks, key=lambda each: total(losses(candidates[each], judges, threads)))


def _settling_pairs(k: int) -> int:
    """For each row."""
    return TUNING.settling_pairs + min(k, 20_000) // 2


def _share(picks: Codes, demand: Demand, threads: int) -> float:
    """What they earn, on a trial so large that a few lucky rows do not decide."""
    count = _TRIAL_ROWS
    while (share := earned(picks, demand.drawn(count, 1), threads)) * count < _SERVED_ROWS:
        if count >= demand.urn.count:
            break
        count *= 4
    return share


def _improved(
    candidates: Codes,
    picks: np.ndarray,
    rivals: np.ndarray,
    sample: Demand,
    rows: int,
    k: int,
    heat: Effort,
    effort: Effort,
) -> np.ndarray:
    """By swaps on so many rows, for the candidates that suit the picks as they now are."""
    left = sample.served(candidates[picks], effort.threads)
    for turn in range(1, TUNING.turns[candidates.sketch is not None] + 1):
        few, best = sample.drawn(rows, turn), raced(candidates, left, k, 2 * k + 32, replace(heat, salt=turn))
        pool = np.concatenate(
            [picks, rivals, best, promising(candidates, picks, few, effort, TUNING.lloyd_steps)]
        )
        found = by_swaps(candidates, np.unique(pool), few, picks, k, effort, Hubs())
        # So few rows may lack all that a pick serves.
        if len(found) and (after := sample.served(candidates[found], effort.threads)).left < left.left:
            picks, left = found, after
    return picks
