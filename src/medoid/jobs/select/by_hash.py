"""The tree of the literature: picks go to random mergers, and each merger and the root take the sample."""

import msgspec
import numpy as np

from medoid.jobs.select import mergers
from medoid.jobs.select.common import costs_of, for_scoring, frame_of, joined, problem_of, sizes_of, task_of
from medoid.jobs.select.leaves import Leaves, Part, check_intake
from medoid.jobs.select.mergers import MergeOrder, MergeReport
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage
from medoid.tree import root, wire
from medoid.tree.coreset import Candidates
from medoid.tree.finalists import finalists


class RootOrder(msgspec.Struct, frozen=True, array_like=True, tag="hash"):
    intake: tuple[int, int]
    candidates: int
    given: float

    def run(self, job: Job, inputs: Inputs) -> Output:
        problem, (offers, rows, (finalist,)) = problem_of(job, inputs), inputs.pulled[:3]
        candidates = Candidates.of(joined([offers]))
        sample = wire.sample_in(joined([rows]), frame_of(job, inputs).space, job.schema.dim)
        check_intake(self.intake, len(candidates), len(sample))
        sets = {
            "root": root.of_coresets(problem, candidates, None, sample, self.given),
            "merger": Candidates.of(offers[0][: problem.k]),
            "leaf": wire.candidates_in(finalist, job.schema),
        }
        return for_scoring(finalists(problem, sets, root.Judges.of(problem, sample)), self.candidates, 3)


def after_leaves(job: Job, leaves: Leaves, reports: Reports, reason: str) -> Stage:
    sizes, rows = sizes_of(job), leaves.count("sampled")
    if "merge" in reports:
        picks = sum(
            len(msgspec.msgpack.decode(report, type=MergeReport).worth) for report in reports["merge"]
        )
        pulls = Pull("merge", (0, len(reports["merge"]))), leaves.pull(Part.SAMPLE), leaves.finalist
        order = RootOrder((picks, rows), leaves.count("candidates"), leaves.evidence.given)
        task = task_of(
            job, 0, pulls, order, costs_of(job).picking(picks, rows, 1.5, leaves.count("is_unrounded") > 0)
        )
        reason = "all the mergers' offers, judged on the leaves' sample"
        return Stage(name="root", round=3, tasks=(task,), picks=picks, demand=rows, reason=reason)

    loads, work = mergers.loads_of(job, leaves, np.stack([leaf.counts for leaf in leaves.reports])), []
    usual = mergers.wanted(leaves)
    for load in loads:
        # In proportion to their picks, so that the root gets k however small some mergers are.
        count = -(-max(sizes.k, sizes.capacity - len(loads)) * load.rows // leaves.count("picks"))
        most = min(count, load.rows)
        wanted = msgspec.structs.replace(usual, places=sizes.k, count=min(most, 4 * sizes.k), most=most)
        first, stop = load.buckets
        pulls_of_load = [leaves.routed(2 * first, 2 * stop, load.leaves), leaves.pull(Part.SAMPLE)]
        work.append((pulls_of_load, MergeOrder((load.rows, rows), 2, wanted, True)))
    return mergers.stage(job, leaves, work, reason)
