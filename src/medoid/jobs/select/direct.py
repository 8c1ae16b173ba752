"""Two rounds: one root takes every eligible row or, if those are too many, every leaf's core-set."""

import msgspec
import numpy as np

from medoid.jobs.select.common import costs_of, for_scoring, frame_of, problem_of, sizes_of, task_of
from medoid.jobs.select.leaves import Leaves, Part, check_intake
from medoid.jobs.tasks import Inputs, Job, Output, Reports, Stage
from medoid.tree import all_rows, root, wire
from medoid.tree.finalists import finalists
from medoid.tree.relisting import with_relisted


class RootOrder(msgspec.Struct, frozen=True, array_like=True, tag="direct"):
    intake: tuple[int, int]
    """The picks and the sampled rows that it must receive."""
    candidates: int
    is_whole: bool
    round: int = 2

    def run(self, job: Job, inputs: Inputs) -> Output:
        problem, received = problem_of(job, inputs), inputs.joined("sent")
        candidates = wire.candidates_in(received, job.schema)
        if self.is_whole:
            check_intake(self.intake, len(candidates), 0)
            weight = wire.weights_in(received)
            rows = candidates, np.abs(weight), ~np.signbit(weight)
            sets = {"root": all_rows.picks(problem, *rows)}
            if problem.least_gain:
                sets = with_relisted(problem, sets, *all_rows.roles(*rows))
            return for_scoring(sets, self.candidates, self.round)
        sample = wire.sample_in(received, frame_of(job, inputs).space, job.schema.dim)
        check_intake(self.intake, len(candidates), len(sample))
        sets = {
            "root": root.of_coresets(problem, candidates, wire.twins_in(received), sample),
            "leaf": wire.candidates_in(inputs.table("finalist"), job.schema),
        }
        sets = finalists(problem, sets, root.Judges.of(problem, sample))
        return for_scoring(sets, self.candidates, self.round)


def takes_rows(job: Job, leaves: Leaves) -> bool:
    return leaves.all("has_rows") and leaves.count("candidates") <= sizes_of(job).whole


def cost(job: Job, leaves: Leaves) -> tuple[int, float]:
    costs = costs_of(job) if takes_rows(job, leaves) else leaves.costs
    return costs.picking(*_intake(job, leaves), 1.5)


def after_leaves(job: Job, leaves: Leaves, reports: Reports, reason: str) -> Stage:
    is_whole, (picks, rows) = takes_rows(job, leaves), _intake(job, leaves)
    sent = leaves.pull(Part.ROWS) if is_whole else leaves.pull(Part.PICKS, Part.ROUTED - 1)
    pulls = [sent.named("sent"), *[leaves.finalist] * (not is_whole)]
    order = RootOrder((picks, rows), leaves.count("candidates"), is_whole)
    task = task_of(job, 0, pulls, order, cost(job, leaves), not is_whole)
    return Stage(name="root", round=2, tasks=(task,), picks=picks, demand=rows or picks, reason=reason)


def _intake(job: Job, leaves: Leaves) -> tuple[int, int]:
    if takes_rows(job, leaves):
        return leaves.count("candidates"), 0
    return leaves.count("picks"), leaves.count("sampled")
