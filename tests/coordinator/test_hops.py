"""Among many machines, each calls only those of its row and its column."""

import pytest

from bench.model import stages
from medoid.coordinator.jobs.bundling import Bundler, Runs
from medoid.coordinator.jobs.driver import Driver
from medoid.coordinator.jobs.placement import Fleet
from medoid.coordinator.jobs.state import Attempt, World
from medoid.protocol.grid import neighbours
from medoid.protocol.tasks import Done
from tests.support.simulation import make_nodes

FLEET = Fleet(make_nodes(140, per_box=2))
PLAN = stages(partitions=560, mergers=100)


def attempts_with(down):
    def holders(partition):
        return [f"n{(partition // 4 + step) % 140}" for step in (0, 30, 62)]

    world = World(lambda: FLEET, lambda name: FLEET.nodes[name].box not in down, holders)
    driver, started = Driver(lambda reports: bundler.next_stage(reports), world, "job"), []
    bundler = Bundler(lambda reports: (*PLAN, None)[len(reports)], Runs([4] * 140, 140), driver.hops)
    while not driver.finished:
        for each in [each for each in driver.step(0) if isinstance(each, Attempt)]:
            started.append(each)
            driver.ended(each, Done(report=b""), 0)
    names = "leaf leaf.1 merge merge.1 root score score.1 score.2 score.end"
    assert " ".join(stage.name for stage in driver.trace) == names
    return started


@pytest.mark.parametrize("down", [(), ("m3", "m17", "m40")])
def test_every_pull_is_from_a_machine_that_was_greeted(down):
    greeted = neighbours([crew[0].crew * (crew[0].box not in down) for crew in FLEET.crews])
    for each in attempts_with(down):
        crews = {crew for source in each.sources if not source.shared for crew in source.crews}
        assert crews - {each.node.crew} <= (set() if "score.1" in each.stage else greeted[each.node.crew])


def test_hops_over_outputs_that_lie_elsewhere_have_other_names():
    first, again, other = ({each.stage for each in attempts_with(down)} for down in ((), (), ("m3",)))
    assert first == again and first & other == {stage.name for stage in PLAN}
