"""The driver's state machine, against 1,000 simulated nodes."""

import math
import random
from functools import cache

import pytest

from medoid.coordinator.jobs.driver import Driver
from medoid.coordinator.jobs.placement import Fleet
from medoid.coordinator.jobs.state import World
from medoid.errors import Unavailable
from medoid.jobs.tasks import Stage, Task
from medoid.protocol.tasks import Done
from tests.support.simulation import Simulation, make_nodes, plain_run, tree_plan

NODES = make_nodes(1_000, per_box=8)


@cache
def planned(partitions):
    stages = tree_plan(partitions)
    return stages, plain_run(stages)


def machine_of(name):
    return [other for other, node in NODES.items() if node.machine == NODES[name].machine]


def add_fault(simulation, draw, partitions):
    def strike():
        busy = [name for name, held in simulation.outputs.items() if held]
        name = draw.choice(busy or simulation.holders(draw.randrange(partitions)))
        kind = draw.choice(
            ["kill", "pause", "kill machine", "pause machine", "slow", "cut", "adopt", "evict"]
        )
        if kind == "slow":
            simulation.slow.add(name)
        elif kind == "cut":
            cut = {(reader, name) for reader in NODES if reader != name}
            simulation.cut |= cut
            simulation.at(simulation.now + 20, simulation.cut.difference_update, cut)
        elif kind == "adopt":
            simulation.adopt()
        elif kind == "evict":
            simulation.outputs.pop(name, None)
        else:
            names = machine_of(name) if "machine" in kind else [name]
            simulation.silence(names, draw.uniform(0.1, 30), wipe="kill" in kind)

    simulation.at(draw.uniform(0, 9), strike)


@pytest.mark.parametrize("batch", range(20))
def test_any_order_of_faults_gives_the_plain_answer(batch):
    for seed in range(100 * batch, 100 * batch + 100):
        draw = random.Random(seed)
        partitions = 1_000 if seed % 20 == 0 else draw.choice([1, 2, 9, 40, 100])
        stages, expected = planned(partitions)
        simulation = Simulation(NODES, stages, seed)
        for _ in range(draw.randrange(10)):
            add_fault(simulation, draw, partitions)
        assert simulation.run() == expected, f"seed {seed}"


def test_without_faults_each_task_runs_once_and_the_root_twice():
    stages, _ = planned(1_000)
    simulation = Simulation(NODES, stages, 0)
    simulation.run()
    assert simulation.started == sum(len(stage.tasks) for stage in stages) + 1


def test_the_trace_says_when_half_nine_tenths_and_the_last_machines_were_done():
    simulation = Simulation(NODES, planned(1_000)[0], 0)
    simulation.slow.update(machine_of("n0"))
    simulation.run()
    leaves, *_, end = simulation.driver.trace
    assert [each.place for each in leaves.finishes] == [62, 112, 122, 123, 124]  # the slow one ended none
    assert len({each.machine for each in leaves.finishes}) == 5
    seconds = [each.seconds for each in leaves.finishes]
    assert seconds == sorted(seconds) and 0 < seconds[0] < seconds[-1] <= leaves.seconds + 0.001
    assert all(4 <= each.tasks <= 16 for each in leaves.finishes)
    assert end.finishes == []


def test_a_slow_machine_does_not_hold_the_job_up():
    stages, expected = planned(1_000)
    simulation = Simulation(NODES, stages, 0)
    simulation.slow.update(machine_of("n0"))
    assert simulation.run() == expected
    assert simulation.now < 40  # simulated seconds; the slow machine needs 100 for a task


@pytest.mark.parametrize("at", [0, 0.5, 2])
def test_a_partition_out_of_reach_refuses_the_job_and_is_named(at):
    simulation = Simulation(NODES, planned(100)[0], 0)
    simulation.at(at, simulation.silence, simulation.holders(17), math.inf, True)
    with pytest.raises(Unavailable, match=r"partition 17 \(on n119, n452, n785\) is out of reach"):
        simulation.run()


def test_a_partition_that_comes_back_only_delays_the_job():
    stages, expected = planned(100)
    simulation = Simulation(NODES, stages, 0)
    simulation.at(0, simulation.silence, simulation.holders(17), 100, True)
    assert simulation.run() == expected
    assert simulation.now > 100


def test_a_stage_takes_in_nodes_that_are_upgraded_after_it_began():
    (stages, expected), nodes = planned(40), make_nodes(12, per_box=4)
    simulation = Simulation(nodes, stages, 0)
    simulation.fleet = Fleet({})
    simulation.at(10, setattr, simulation, "fleet", Fleet(nodes))
    assert simulation.run() == expected


def test_a_job_whose_retries_never_pause_is_still_refused():
    nodes = make_nodes(100, per_box=4)
    simulation = Simulation(nodes, planned(40)[0], 0)
    simulation.cut = {(reader, holder) for reader in nodes for holder in nodes if reader != holder}
    with pytest.raises(Unavailable, match=r"gave up after 120 s: merge task \d+ .* could not pull"):
        simulation.run()


def test_a_filtered_stage_counts_as_small_until_its_tasks_show_otherwise():
    tasks = tuple(Task(index=p, partition=p, seconds=4, filtered=True) for p in range(64))
    nodes, stage = make_nodes(1, per_box=1), Stage(name="leaf", round=1, tasks=tasks)
    driver = Driver(
        lambda _: stage, World(cache(lambda: Fleet(nodes)), lambda _: True, lambda _: [*nodes]), ""
    )
    first = driver.step(0)
    for attempt in first:
        driver.ended(attempt, Done(report=b"", cpu_seconds=8), 1)
    assert first[0].dearness < 0.1 and 1 < driver.step(1)[0].dearness < 2
