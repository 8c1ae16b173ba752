"""A target with groups, for a group that is too large to go whole.

No round is left to send its target to the leaves. So the root reads their candidates in pieces, and does for
each piece what a leaf would.
"""

from collections.abc import Iterable
from itertools import chain

import numpy as np
import pyarrow as pa

from medoid.greedy.tuning import TUNING as GREEDY
from medoid.jobs.request import has_target
from medoid.jobs.select.for_target import as_table, check_seen
from medoid.jobs.select.groups.census import Group, root_memory
from medoid.jobs.tasks import Inputs, Job
from medoid.rows.schema import VECTOR, to_matrix
from medoid.tree import relisting, target
from medoid.tree.coreset import Candidates
from medoid.tree.idle import Pieces
from medoid.tree.problem import Problem
from medoid.tree.target import Target


def sample(job: Job, problem: Problem, group: Group, rows: pa.Table) -> pa.Table:
    """A leaf's part of the group's target, from its rows of the group."""
    whole, sizes = _target_of(rows.filter(rows["weight"].to_numpy() > 0)), group.sizes(job)
    count = -(-sizes.room * len(whole) // max(group.weighty, 1))
    return as_table(whole.take(*whole.draw(problem, count, 5)))


def picks(
    job: Job,
    inputs: Inputs,
    problem: Problem,
    group: Group,
    sampled: pa.Table,
    pieces: Iterable[pa.Table],
    again: Pieces,
) -> Candidates:
    """The `pieces` have all of the group's rows, and so has `again`, for a least gain."""
    demand, sizes = _target_of(sampled), group.sizes(job)
    offered = filter(len, (Candidates.of(piece.filter(piece["allowed"])) for piece in pieces))
    stand_ins = (first := next(offered)).vectors[: problem.k].copy()
    tried = target.trial(problem, demand, stand_ins, np.zeros(len(demand), bool))
    evidence = problem.pooled(*tried)
    shared = demand.take(*demand.draw(problem, sizes.shared(evidence.rows(GREEDY.rows_per_hub)), 7))
    kept, unserved = list[pa.Table](), target.Unserved(shared, stand_ins)
    for rows in chain([first], offered):
        count, leaves = -(-sizes.pool * len(rows) // group.candidates), -(-group.candidates // len(rows))
        # Pieces are few beside leaves, and the root has no room to make up for a rough search of each.
        wanted = count, leaves, evidence, GREEDY.least_pairs / 4
        found = target.leaf_picks(problem, rows.vectors, unserved, *wanted)
        found = np.union1d(found, np.arange(len(stand_ins) * (rows is first)))
        kept.append(rows[found].to_table())
    del unserved
    inputs.require(root_memory(job, sum(map(len, kept)), len(demand)))  # hubs come on top of the pool
    sets, evidence = target.choose(problem, pool := Candidates.of(pa.concat_tables(kept)), demand)
    if len(shared) < len(demand) or (has_target(job.request) and group.weighty > sizes.room):
        check_seen(evidence, len(shared))
    best = next(iter(sets.values()))
    if len(pool) < group.candidates:
        return relisting.chosen_for(problem, best, demand, again, group.candidates)
    return relisting.chosen(problem, best, pool, demand)


def _target_of(rows: pa.Table) -> Target:
    return Target(to_matrix(rows[VECTOR]), rows["weight"].to_numpy())
