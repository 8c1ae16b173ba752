"""The stages of a "select" job that choose the finalists: the tree, with eligible rows and given points."""

import msgspec
import numpy as np

from medoid import tree
from medoid.jobs import eligible, lookup
from medoid.jobs.parts import pack, unpack
from medoid.jobs.score import Round
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.rows.schema import ID, VECTOR, to_matrix

OUTPUT = Pull("root", (0, 1))


def given_pulls(job: Job) -> tuple[Pull, ...]:
    return (lookup.OUTPUT,) if job.attachments.get("given") else ()


def next_stage(job: Job, reports: Reports) -> Stage | None:
    return tree.picking_stage(job, reports, given_pulls(job), job.attachments.get("given", 0))


def scoring_round(reports: Reports) -> Round:
    round = msgspec.msgpack.decode(reports["root"][0], type=Round)
    return msgspec.structs.replace(round, number=3 if "merge" in reports else 2)


def run_task(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    given: np.ndarray | None = None
    if given_pulls(job):
        given = to_matrix(unpack(inputs.pulled[-1][0])["given"][VECTOR])
    if stage_name == "leaf":
        assert inputs.share is not None
        keep = eligible.counted(job, inputs) & ~eligible.given(inputs)
        rows, weights = eligible.points(inputs.share, keep), eligible.weights(job, inputs.share, keep)
        return tree.run_leaf(job, task, inputs, rows, weights, given)
    if stage_name == "merge":
        return tree.run_merge(job, task, inputs, given)
    picked = tree.run_root(job, task, inputs, given)
    finalists = {name: table.select([ID, VECTOR]) for name, table in picked.finalists.items()}
    round = Round(candidates=picked.candidates, picks=len(finalists["root"]), finalists=len(finalists))
    return Output(pack(finalists), msgspec.msgpack.encode(round))
