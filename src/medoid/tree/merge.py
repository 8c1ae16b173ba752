"""The middle level: greedy on the leaves' picks of one region, or on a random part of them."""

from dataclasses import dataclass

import numpy as np

from medoid.greedy.greedy import greedy
from medoid.kernels.codes import Codes
from medoid.tree.coreset import Candidates, Role, Sample
from medoid.tree.evidence import Evidence
from medoid.tree.problem import Problem
from medoid.tree.tuning import TUNING


@dataclass(frozen=True)
class Offers:
    """Best first."""

    index: np.ndarray
    codes: Codes
    worth: np.ndarray
    """What each gained. It never rises: the root takes a prefix, so an offer is worth as much as any after
    it.
    """


def apart(sample: Sample, is_home: bool) -> tuple[Sample, Sample]:
    """A merger's demand, with each row once and in order of number, and the judges that it passes on."""
    number, role = sample.rows["number"].astype(np.uint64), sample.rows["role"]
    keys = np.sort(number << 32 | role.astype(np.uint64) << 30 | np.arange(len(sample), dtype=np.uint64))
    order = (keys & (1 << 30) - 1).astype(np.int64)[np.diff(keys >> 32, prepend=np.uint64(1 << 32)) != 0]
    is_judge = role[order] == Role.JUDGE
    demand = sample[order[~is_judge]]
    if not is_home:
        demand.rows["role"] = Role.VISITOR
    return demand, sample[order[is_judge & is_home]]


def offers(
    problem: Problem, candidates: Candidates, sample: Sample, count: int, evidence: Evidence, part: float
) -> Offers:
    """`sample` is `part` of all the demand."""
    threads, effort, care = problem.threads, TUNING.merger_effort, evidence.care(part)
    codes = sample.space.encode(candidates.vectors, threads)
    picks = greedy(
        codes, sample.demand(), problem.objective, count, effort=effort, care=care, threads=threads
    )
    return Offers(picks.index, codes[picks.index], np.maximum.accumulate(picks.gain[::-1])[::-1])
