"""Among many machines, each calls only those of its row and its column."""

from collections import Counter

import pytest
from msgspec.structs import replace

from bench.model import stages
from medoid.coordinator.jobs.bundling import Bundler, Runs
from medoid.coordinator.jobs.driver import Driver
from medoid.coordinator.jobs.hops import Hops
from medoid.coordinator.jobs.placement import Fleet
from medoid.coordinator.jobs.state import Attempt, World
from medoid.jobs.tasks import Pull, Stage, Task
from medoid.protocol.grid import neighbours
from medoid.protocol.tasks import Done, Lost
from tests.support.simulation import Simulation, make_nodes

FLEET = Fleet(make_nodes(140, per_box=2))
PLAN = stages(partitions=560, mergers=100)


def attempts_with(down, size=0):
    def holders(partition):
        return [f"n{(partition // 4 + step) % 140}" for step in (0, 30, 62)]

    world = World(lambda: FLEET, lambda name: FLEET.nodes[name].box not in down, holders)
    driver, started = Driver(lambda reports: bundler.next_stage(reports), world, "job"), []
    bundler = Bundler(lambda reports: (*PLAN, None)[len(reports)], Runs([4] * 140, 140), driver.hops)
    while not driver.finished:
        for each in [each for each in driver.step(0) if isinstance(each, Attempt)]:
            started.append(each)
            driver.ended(each, Done(report=b"", size=size), 0)
    names = "leaf leaf.1 merge merge.1 root score score.1 score.2 score.end"
    names = "leaf merge root score score.1 score.2 score.3 score.4 score.end" if size else names
    assert " ".join(stage.name for stage in driver.trace) == names
    return started


@pytest.mark.parametrize("down", [(), ("m3", "m17", "m40")])
def test_every_pull_is_from_a_machine_that_was_greeted(down):
    greeted = neighbours([crew[0].crew * (crew[0].box not in down) for crew in FLEET.crews])
    for each in attempts_with(down):
        crews = {crew for source in each.sources if not source.shared for crew in source.crews}
        assert crews - {each.node.crew} <= (set() if "score.1" in each.stage else greeted[each.node.crew])


def test_large_outputs_cross_a_small_grid_only_once():
    assert {pull.stage for each in attempts_with((), 5 << 20) for pull in each.task.pulls} > {"leaf", "merge"}


def test_large_sums_are_added_a_few_at_a_time_along_the_grid():
    greeted = neighbours([crew[0].crew for crew in FLEET.crews])
    for each in attempts_with((), 5 << 20):
        if each.stage.startswith("score.") and not each.stage.startswith("score.1"):
            (source,) = each.sources
            assert len(source.crews) <= 6 and set(source.crews) <= {each.node.crew, *greeted[each.node.crew]}


def test_a_shuffle_of_every_row_takes_its_hop_in_cells_that_fit_their_memory():
    def task(index):
        return Task(index=index, pulls=(Pull("route", (0, 10_000), (index, index + 1)),), memory=900 << 20)

    route = Stage(name="route", round=1, tasks=tuple(Task(index=index) for index in range(10_000)))
    hops = Hops(route, [1 + index % 800 for index in range(10_000)], [*range(1, 801)], "", size := 1200 << 30)
    cells = hops.toward(Stage(name="cover", round=2, tasks=tuple(map(task, range(20_000)))), 1).first.tasks
    assert 3 * size / len(cells) < min(each.memory for each in cells)


def test_no_machine_regroups_twice():
    hops = Counter(each.node.box for each in attempts_with(()) if each.stage.startswith("leaf.1"))
    assert set(hops.values()) == {1}


def test_hops_over_outputs_that_lie_elsewhere_have_other_names():
    first, again, other = ({each.stage for each in attempts_with(down)} for down in ((), (), ("m3",)))
    assert first == again and first & other == {stage.name for stage in PLAN}


def test_hops_of_one_name_have_the_same_tasks_whatever_the_size_of_their_source():
    tasks = {}
    for size in (0, 5 << 20):
        for each in attempts_with((), size):
            if "#" in each.stage:
                assert tasks.setdefault((each.stage, each.task.index), each.task) == each.task


class WithHops(Simulation):
    """An output counts how often each partition's score is in it."""

    def holders(self, partition):
        return super().holders(partition // 4)

    def _new_driver(self):
        driver = super()._new_driver()
        driver._plan = Bundler(driver._plan, Runs([4] * 140, 140), driver.hops).next_stage
        return driver

    def _finish(self, attempt):
        name, task = attempt.node.name, attempt.task
        total, lost = Counter(task.partitions if attempt.stage == "score" else ()), []
        for pull, source in zip(task.pulls, attempt.sources, strict=True):
            indexes = [index for index, _ in source.bundles] or range(*pull.tasks)
            for index, holder in zip(indexes, source.holders, strict=True):
                output = self.outputs[holder].get((pull.stage, index))
                if output is None or holder in self.silent or (name, holder) in self.cut:
                    lost.append((pull.stage, index, holder))
                total.update(output)
        if not lost:
            self.outputs[name].setdefault((attempt.stage, task.index), total)  # as a node's cache would
        self._end(attempt, Lost(lost) if lost else Done(report=b""))

    def _end(self, attempt, outcome):
        if attempt.stage in self.driver._stages:
            self.driver.ended(attempt, outcome, self.now)

    def strike(self):
        name = self.random.choice([name for name, held in self.outputs.items() if held] or ["n0"])
        machine = [other for other, node in self.nodes.items() if node.box == self.nodes[name].box]
        match kind := self.random.choice(["kill", "pause", "cut", "adopt"]):
            case "adopt":
                self.adopt()
            case "cut":
                self.cut |= (cut := {(reader, name) for reader in self.nodes if reader != name})
                self.at(self.now + 20, self.cut.difference_update, cut)
            case _:
                self.silence(machine, self.random.uniform(0.1, 30), wipe=kind == "kill")


@pytest.mark.parametrize("scoring", [0.05, 0.4], ids=["bundled", "apart"])
def test_any_order_of_faults_adds_up_each_partition_once(scoring):
    plan = [
        replace(stage, tasks=tuple(replace(t, seconds=scoring if stage.adds else 0.3) for t in stage.tasks))
        for stage in PLAN
    ]
    for seed in range(12):
        simulation = WithHops(FLEET.nodes, plan, seed)
        for _ in range(12):
            simulation.at(simulation.random.uniform(0, 20), simulation.strike)
        assert simulation.run() == Counter(range(560)), f"seed {seed}"
