"""A machine that answers the driver, but cannot reach other nodes, costs a job little time and no output."""

import itertools

import pytest
from msgspec.structs import replace

from tests.support.simulation import Simulation, make_nodes, plain_run, tree_plan

SECONDS = 30  # of a task: longer than any rest after a failure


class Pulling(Simulation):
    """A pull fails within seconds, before the task would have run."""

    def __init__(self, cut, seed, machines=4):
        nodes = make_nodes(3 * machines, per_box=3)
        stages = [
            replace(stage, tasks=tuple(replace(task, seconds=SECONDS * task.seconds) for task in stage.tasks))
            for stage in tree_plan(4)
        ]
        super().__init__(nodes, stages, seed)
        self.cut = {
            (a, b) for a, b in itertools.product(nodes, nodes) if cut(nodes[a].machine, nodes[b].machine)
        }

    def _start(self, attempt):
        if any((attempt.node.name, url) in self.cut for source in attempt.sources for url in source.holders):
            self.at(self.now + 2, self._finish, attempt)
        else:
            super()._start(attempt)


CUTS = {
    "cannot call": lambda one: lambda a, b: a == one != b,
    "cannot be called": lambda one: lambda a, b: b == one != a,
    "neither": lambda one: lambda a, b: (a == one) != (b == one),
    "one link": lambda one: lambda a, b: a != b and {a, b} == {one, "m2" if one == "m1" else "m1"},
}


@pytest.mark.parametrize("machine", ["m0", "m1", "m2", "m3"])
@pytest.mark.parametrize("cut", CUTS)
def test_the_job_ends_with_the_same_answer(cut, machine):
    for seed in range(5):
        job = Pulling(CUTS[cut](machine), seed)
        assert job.run() == plain_run(job.stages)
        assert job.now < 12 * SECONDS
        if cut == "cannot call":  # all outputs are within reach of the others, so none is made twice
            assert job.started == sum(len(stage.tasks) for stage in job.stages)


def test_with_nowhere_else_to_run_a_lost_output_is_made_again():
    job = Pulling(lambda *_: False, 0, machines=1)
    job.at(3 * SECONDS, job.outputs.clear)
    assert job.run() == plain_run(job.stages)
