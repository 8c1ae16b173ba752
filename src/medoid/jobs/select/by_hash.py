"""The tree of the literature: picks go to random mergers, and each merger and the root take the sample."""

import msgspec
import numpy as np

from medoid.jobs.select import mergers
from medoid.jobs.select.common import LEADS, for_scoring, frame_of, problem_of, task_of
from medoid.jobs.select.intake import Intake, Turns
from medoid.jobs.select.leaves import Leaves
from medoid.jobs.select.mergers import MergeOrder, MergeReport
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage
from medoid.tree import merge, root, wire
from medoid.tree.coreset import Candidates, Sample
from medoid.tree.finalists import finalists


class RootOrder(msgspec.Struct, frozen=True, array_like=True, tag="hash"):
    intake: Intake
    candidates: int
    wanted: merge.Wanted

    def run(self, job: Job, inputs: Inputs) -> Output:
        problem, frame = problem_of(job, inputs), frame_of(job, inputs)
        offers, pieces = inputs.tables("offers"), inputs.pulls("pieces")
        candidates = Candidates.of(inputs.joined("offers"))
        if pieces:
            sample = Sample.join(self.intake.sifted(problem, frame, candidates, pieces, self.wanted))
        else:
            sample = wire.sample_in(inputs.joined("sample"), frame.space, job.schema.dim)
            self.intake.check(len(candidates), len(sample))
        sets = {
            "root": root.of_coresets(problem, candidates, None, sample),
            "merger": Candidates.of(offers[0][: problem.k]),
            "leaf": wire.candidates_in(inputs.table("finalist"), job.schema),
        }
        sets = finalists(problem, sets, root.Judges.of(problem, sample))
        if problem.least_gain:
            sets[LEADS] = candidates
        return for_scoring(sets, self.candidates, 3)


def after_leaves(job: Job, leaves: Leaves, reports: Reports, reason: str) -> Stage:
    sizes, usual = mergers.sizes_for(job, leaves), mergers.wanted(leaves)
    if "merge" in reports:
        picks = sum(
            len(msgspec.msgpack.decode(report, type=MergeReport).worth) for report in reports["merge"]
        )
        intake, rows = _sample(leaves, picks)
        pulls = Pull("merge", (0, len(reports["merge"])), name="offers"), leaves.finalist, *rows
        order = RootOrder(intake, leaves.count("candidates"), msgspec.structs.replace(usual, places=sizes.k))
        task = task_of(job, 0, pulls, order, intake.cost(leaves, 1.5))
        reason = "all the mergers' offers, judged on the leaves' sample"
        return Stage(name="root", round=3, tasks=(task,), picks=picks, demand=intake.rows, reason=reason)

    counts, takes_turns = leaves.counts[:, :, 0], mergers.takes_turns(job, leaves)
    loads, work = mergers.loads_of(job, leaves, counts), []
    for load in loads:
        # In proportion to their picks, so that the root gets k however small some mergers are.
        count = -(-max(sizes.k, sizes.capacity - len(loads)) * load.rows // leaves.count("picks"))
        # Every merger offers the same large piles, and those must not crowd out its hubs.
        hubs = min(sizes.k, leaves.costs.most_picks // len(loads)) if usual.radius else 0
        count = min(most := min(max(count, hubs), load.rows), 4 * sizes.k)
        wanted = msgspec.structs.replace(usual, places=sizes.k, count=count, most=most)
        (first, stop), turns = load.buckets, None
        pull = leaves.routed(2 * first, 2 * stop, load.leaves).named("picks")
        if takes_turns and load.rows > sizes.capacity:
            by_leaf = counts[slice(*load.leaves), first:stop].sum(axis=1, dtype=np.int64)
            turns, wanted = mergers.in_turns(sizes.capacity, sizes.k, by_leaf, wanted)
            pull = msgspec.structs.replace(pull, in_pieces=True)
        intake, rows = _sample(leaves, load.rows, turns)
        order_of_load = MergeOrder(intake, wanted, leaves.numbering, True)
        work.append(([pull, *rows], order_of_load))
    return mergers.stage(job, leaves, work, reason)


def _sample(leaves: Leaves, picks: int, turns: Turns | None = None) -> tuple[Intake, list[Pull]]:
    """All of it, for a task with so many picks."""
    if (intake := Intake(picks, leaves.count("sampled"), turns=turns)).fits(leaves):
        return intake, [leaves.sample]
    return intake.in_pieces(leaves, [], 0)
