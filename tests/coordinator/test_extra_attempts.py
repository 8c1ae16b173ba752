"""When the driver runs a task more than once, and when it does not."""

from collections import Counter

import pytest
from msgspec.structs import replace

from medoid.errors import Busy, Error, TooLarge
from medoid.jobs.tasks import Pull, Stage, Task
from medoid.protocol.tasks import Lost
from tests.support.driving import SCANS, SUM, Job, scans
from tests.support.simulation import make_nodes


def test_a_holder_that_was_only_slow_to_answer_is_asked_again_before_its_task_runs_again():
    job = Job(SCANS, SUM)
    job.end(job.step())
    (first,) = job.step()
    job.end([first], Lost([("scan", 3, "n3")]))
    (second,) = job.step()
    assert (second.stage, second.node) == ("sum", first.node)
    job.end([second], Lost([("scan", 3, "n3")]))
    assert [(again.stage, again.task.index) for again in job.step()] == [("scan", 3)]


def test_a_late_task_is_only_worth_an_idle_core():
    job = Job(SCANS)
    late, *others = job.step()
    job.end(others)
    (spare,) = job.step(5)
    assert spare.spare and spare.task == late.task
    job.end([spare], Busy("no core to spare"))
    assert (job.step(0.5), job.retries(), job.driver.waiting_for) == ([], 0, None)
    (last_resort,) = job.step(60)
    assert not last_resort.spare


def test_all_results_on_a_silent_machine_are_made_again_at_once():
    job = Job(SCANS)
    job.end(job.step())
    job.step()
    job.down = {"n0", "n1", "n5"}
    job.driver.lose_silent(1, job.now)
    assert sorted(again.task.index for again in job.step()) == [1, 5]


def test_a_task_goes_where_it_fits_and_one_that_fits_nowhere_refuses_the_job():
    nodes = {
        name: replace(node, memory=(4 if node.box == "m2" else 1) << 30)
        for name, node in make_nodes(8, per_box=2).items()
    }

    def needing(memory):
        return Job(
            replace(SCANS, tasks=tuple(replace(task, memory=memory) for task in SCANS.tasks)), nodes=nodes
        )

    assert {attempt.node.box for attempt in needing(2 << 30).step()} == {"m2"}
    with pytest.raises(TooLarge, match=r"needs --memory 5\.6G.*has 4\.0G"):
        needing(5 << 30).step()


def test_a_silent_machines_tasks_start_elsewhere_at_once_and_may_still_win():
    job = Job(SCANS)
    first = job.step()
    job.down = {"n0", "n1"}
    backups = job.step(0.2, silent=job.down)
    assert sorted((each.task.index, each.spare) for each in backups) == [(0, False), (1, False)]
    assert job.step(0.2, silent=job.down) == []
    job.end(first)
    assert job.step() == [] and job.driver.finished


def test_tasks_that_are_only_slower_than_the_others_run_once():
    job = Job(scans(80), nodes=make_nodes(80, per_box=8), second=9)
    attempts = job.step()
    job.now = 2
    job.end([each for each in attempts if each.node.box != "m3"])
    assert job.step(2) == []


def test_a_lone_task_has_a_twin_and_neither_shares_a_box_with_their_inputs():
    parts = Stage(name="parts", round=1, tasks=tuple(Task(index=i, seconds=1) for i in range(50)))
    last = replace(SUM, tasks=(Task(index=0, pulls=(Pull("parts", (0, 50)),), seconds=1),))
    job = Job(parts, last, nodes=make_nodes(160, per_box=8))
    job.end(inputs := job.step())
    first, twin = job.step()
    assert twin.spare and not first.spare and first.node.box != twin.node.box
    assert not {first.node.box, twin.node.box} & {each.node.box for each in inputs}
    job.end([twin])
    assert (job.step(), job.driver.finished, job.retries()) == ([], True, 0)


def test_a_box_that_has_run_out_of_work_takes_over_queued_tasks_whose_partitions_it_holds():
    job = Job(scans(24), nodes=make_nodes(4, per_box=1), second=1)
    ran = Counter()
    for _ in range(20):
        attempts = job.step(0.11)
        ran.update(each.node.name for each in attempts)
        job.end([each for each in attempts if each.node.name != "n0"])
        if ran.total() == 24:
            break
    assert (ran, job.retries()) == ({"n0": 2, "n1": 10, "n2": 6, "n3": 6}, 0)


def test_a_lossy_node_runs_only_what_no_other_can():
    job = Job(SCANS, replace(SUM, tasks=tuple(Task(index=i) for i in range(20))), ailing={"n0", "n1", "n2"})
    job.end(first := job.step())
    assert [each.node.name for each in sorted(first, key=lambda each: each.task.index)[:3]] == [
        "n0",
        "n3",
        "n4",
    ]
    assert {each.node.name for each in job.step()} == {"n3", "n4", "n5", "n6", "n7"}


def test_a_result_in_a_bundle_is_an_error_and_not_made_again_for_ever():
    job = Job(replace(SCANS, tasks=(Task(index=0, partition=0, count=2),)))
    job.end(job.step())
    with pytest.raises(Error, match="may not join"):
        job.driver.result(0)
