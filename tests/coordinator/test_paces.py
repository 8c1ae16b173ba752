"""A box that was slow in one stage of a job gets less of the next."""

from collections import Counter

import pytest

from medoid.jobs.tasks import Pull, Stage, Task
from medoid.protocol.tasks import Done
from tests.support.driving import Job
from tests.support.simulation import make_nodes

BOXES, CORES = 20, 8


def stage(name, count, reads=False):
    pulls = () if reads else (Pull("leaf", (0, 1)),)
    tasks = (Task(index=i, partition=i if reads else None, pulls=pulls, seconds=1) for i in range(count))
    return Stage(name=name, round=1, tasks=tuple(tasks))


def run(cpu_seconds, cached=False, paces=None):
    """Each stage's attempts, and the trace. A partition's second holder is on the next box."""
    wide = BOXES * CORES
    stages = stage("leaf", wide, True), stage("merge", 36), stage("root", 1), stage("score", wide, True)
    job, attempts = Job(*stages, nodes=make_nodes(wide, CORES), second=CORES, paces=paces), {}
    while started := job.step():
        attempts[started[0].stage] = started
        for each in started:
            job.end([each], Done(report=b"", cpu_seconds=cpu_seconds(each.node.box), cached=cached))
    return attempts, job.driver.trace


def counts(attempts):
    return Counter(each.node.box for each in attempts)


@pytest.mark.parametrize("slow", [f"m{box}" for box in range(BOXES)])
def test_a_slow_box_gets_fewer_tasks_and_never_the_root(slow):
    attempts, _ = run(lambda box: 2 if box == slow else 1)
    assert counts(attempts["score"])[slow] == 5 and max(counts(attempts["score"]).values()) == 9
    assert counts(attempts["merge"])[slow] <= 1
    assert slow not in counts(attempts["root"])
    assert not counts(attempts["root"]).keys() & counts(attempts["merge"])


@pytest.mark.parametrize("cpu_seconds", [lambda box: 1, lambda box: 0.09 if box == "m3" else 0.01])
def test_boxes_that_are_alike_and_tasks_too_short_to_tell_move_nothing(cpu_seconds):
    attempts, _ = run(cpu_seconds)
    assert all(each.node.name == f"n{each.task.partition}" for each in attempts["score"])


def test_the_last_jobs_paces_place_the_leaves_and_then_the_jobs_own_count():
    attempts, _ = run(lambda box: 2 if box == "m7" else 1, paces={"m3": 2.0})
    leaves, scores = counts(attempts["leaf"]), counts(attempts["score"])
    assert (leaves["m3"], leaves["m7"], scores["m3"], scores["m7"]) == (5, 8, 8, 5)


def test_a_driver_that_adopts_a_job_asks_the_same_nodes_and_counts_no_time_twice():
    def places(attempts):
        return {(each.stage, each.task.index, each.node.name) for of in attempts.values() for each in of}

    (first, _), (second, trace) = (run(lambda box: 1 + int(box[1:]) / 10, cached) for cached in (False, True))
    assert places(first) == places(second)
    assert not any(stage.cpu_seconds for stage in trace)


@pytest.mark.parametrize(("looks", "again"), [(1, []), (2, [3])])
def test_a_long_stage_makes_the_outputs_of_a_machine_that_stays_down_again(looks, again):
    job = Job(stage("leaf", BOXES, True), stage("root", 1), nodes=make_nodes(BOXES, 1))
    job.end([each for each in job.step() if each.node.name == "n3"])
    job.down.add("n3")
    started = [each for _ in range(looks) for each in job.step(1)]
    job.down.clear()
    assert [each.task.index for each in started + job.step(1) if not each.spare] == again


def test_idle_boxes_take_over_the_mergers_that_wait_for_a_slow_one():
    job = Job(stage("leaf", 1, True), stage("merge", 16), nodes=make_nodes(4, 1))
    held = []
    for _ in range(10):
        started = job.step(0.06)
        held += [each for each in started if each.node.box == "m1"]
        job.end([each for each in started if each not in held])
    assert (len(held), job.driver.trace[-1].done, job.retries()) == (2, 14, 0)


def test_an_idle_holder_starts_a_task_that_was_sent_ahead_to_a_busy_one():
    job = Job(stage("leaf", 2 * BOXES, True), nodes=make_nodes(BOXES, 1))
    started = job.step()
    job.end([each for each in started if each.node.name != "n3"])
    (second,) = job.step(0.1)
    assert (second.task.index, second.node.name, second.spare) == (BOXES + 3, "n5", True)
    assert not job.step(0.1)


def test_a_box_that_once_had_nothing_to_do_gets_tasks_like_a_fast_one():
    attempts, _ = run(lambda box: 1, paces={"m3": 0.0})  # as a job's record has it, after rounding
    assert counts(attempts["leaf"]).keys() == {"m3"}  # the last to start, as it has more than cores
    assert len(attempts["score"]) == BOXES * CORES
