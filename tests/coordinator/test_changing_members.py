"""Every task is placed on the members as they are now, whatever has changed since its stage began."""

import math
import random

import pytest
from msgspec.structs import replace

from medoid.coordinator.jobs.placement import Fleet
from medoid.errors import TooLarge
from medoid.protocol.memory import never_fits
from medoid.protocol.nodes import NodeInfo
from tests.support.driving import SCANS, Job, scans
from tests.support.simulation import Simulation, make_nodes, plain_run, tree_plan

SMALL, NEEDED, LARGE = 1 << 30, 2 << 30, 8 << 30
CHANGES = "join", "pause", "move", "reboot", "upgrade"


class Changing(Simulation):
    """Unequal boxes. The first is large, and stays so."""

    def __init__(self, boxes, seed, outgrowing):
        draw = random.Random(seed)
        partitions = draw.choice([boxes // 2, 2 * boxes, 8 * boxes])
        super().__init__({}, tree_plan(partitions), seed)
        self.machines = []
        for _ in range(boxes):
            self.add_machine()
        self.homes = [list(map(draw.choice, draw.sample(self.machines, 3))) for _ in range(partitions)]
        tasks = [(stage.name, task.index) for stage in self.stages for task in stage.tasks]
        self.outgrowing = {task for task in tasks if draw.random() < outgrowing}
        self.outgrown = set()

    def holders(self, partition):
        return self.homes[partition]

    def may_read(self, node, task):
        return True  # its holders may lack the memory or the algorithm

    def record(self, names, **fields):
        for name in names:
            self.nodes[name] = replace(self.nodes[name], **fields)
        upgraded = {name: node for name, node in self.nodes.items() if node.algorithm}
        self.fleet = Fleet(upgraded, self.nodes.values())

    def equip(self, names):
        size = LARGE if names is self.machines[0] else self.random.choice([SMALL, LARGE, LARGE])
        self.record(names, box=f"b{next(self._order)}", cores=self.random.choice([1, 2, 8]), memory=size)

    def add_machine(self):
        machine = f"m{len(self.machines)}"
        self.machines.append(names := [f"{machine}-{i}" for i in range(self.random.choice([1, 1, 3]))])
        for name in names:
            self.nodes[name] = NodeInfo(name=name, machine=machine, box="", cores=1, url=name)
        self.equip(names)
        return names

    def change(self, kind):
        names, seconds = self.random.choice(self.machines), self.random.uniform(0.1, 6)
        urls = [self.nodes[name].url for name in names]
        match kind:
            case "join":
                names = self.add_machine()
                for homes in self.homes[self.random.randrange(3) :: 3]:
                    homes[-1] = self.random.choice(names)
            case "pause":
                self.silence(urls, seconds, wipe=False)
            case "move":
                self.silence(urls, math.inf, wipe=True)
                for name in names:
                    self.record([name], url=f"{name}@{next(self._order)}")
            case "reboot":
                self.silence(urls, seconds, wipe=True)
                self.equip(names)
            case "upgrade":  # for a while it runs another algorithm
                self.silence(urls, 0.1, wipe=True)
                self.record(names, algorithm=0)
                self.at(self.now + seconds, lambda: self.record(names, algorithm=1))

    def _start(self, attempt):
        node, key = attempt.node, (attempt.stage, attempt.task.index)
        assert self.fleet.nodes.get(node.name) == node and 1 <= attempt.threads <= node.cores
        assert set(attempt.relays) <= {"", *self.fleet.by_url}
        assert not attempt.keeper or self.fleet.by_url[attempt.keeper].box == node.box
        assert key not in self.outgrown or node.memory == LARGE
        super()._start(attempt)

    def _finish(self, attempt):
        key = attempt.stage, attempt.task.index
        if key not in self.outgrowing or attempt.node.memory == LARGE:
            return super()._finish(attempt)
        if attempt in self.driver._stages[attempt.stage].slot(attempt.task.index).attempts:
            self.outgrown.add(key)
        self._end(attempt, never_fits(attempt.stage, NEEDED, SMALL))


@pytest.mark.parametrize("boxes", [3, 14, 16, 19, 47])
@pytest.mark.parametrize(
    ("changes", "outgrowing"),
    [*(([kind], 0) for kind in CHANGES), ([], 0.3), (CHANGES, 0.1)],
    ids=[*CHANGES, "outgrow", "all"],
)
def test_any_order_of_changes_gives_the_plain_answer(boxes, changes, outgrowing):
    for seed in range(25):
        simulation = Changing(boxes, seed, outgrowing)
        draw = simulation.random
        for _ in range(draw.randrange(1, 12) if changes else 0):
            if draw.random() < 0.3:  # before the job, so that it is noticed by then
                simulation.now = -2
                simulation.change(draw.choice(changes))
                simulation.now = 0
            else:
                simulation.at(draw.uniform(0, 10), simulation.change, draw.choice(changes))
        assert simulation.run() == plain_run(simulation.stages), f"seed {seed}"


def test_a_box_that_returns_as_the_last_tasks_wait_for_cores_takes_one_over():
    job = Job(scans(32), nodes=make_nodes(16, per_box=1), second=1)
    job.down = {"n5"}
    for _ in range(4):
        job.end([each for each in job.step(0.1) if each.node.name != "n4"])
    job.down = set()
    (taken,) = job.step(0.1)
    assert (taken.node.name, taken.keeper, taken.spare) == ("n5", "n5", True)


def sized(large):
    return {n: replace(node, memory=LARGE if n in large else SMALL) for n, node in make_nodes(8, 1).items()}


def test_a_task_that_outgrows_all_its_holders_runs_on_a_box_that_has_the_memory():
    job = Job(SCANS, nodes=sized({"n7"}))
    first, *_ = job.step()
    job.end([first], never_fits("scan", NEEDED, SMALL))
    (again,) = job.step()
    assert (again.task.index, again.task.memory, again.node.name) == (first.task.index, NEEDED, "n7")


def test_a_task_that_outgrows_every_box_refuses_the_job_and_names_the_largest():
    job = Job(SCANS, nodes=sized({"n7"}))
    with pytest.raises(TooLarge, match=r"needs --memory 8\.9G.*the largest has 8\.0G"):
        job.end(job.step()[:1], never_fits("scan", LARGE, SMALL))


def test_a_large_box_that_has_yet_to_be_upgraded_counts_for_the_limit():
    upgraded, stage = sized(()), replace(SCANS, tasks=(replace(SCANS.tasks[0], memory=NEEDED),))
    assert Fleet(upgraded, sized({"n7"}).values()).with_room(stage).nodes == {}  # so the stage waits
    with pytest.raises(TooLarge):
        Fleet(upgraded).with_room(stage)
