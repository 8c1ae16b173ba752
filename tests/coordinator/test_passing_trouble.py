"""Each fault gets the whole wait, however long ago a task met its first."""

import pytest

from medoid.coordinator.jobs.driver import STUCK_SECONDS, Stuck
from medoid.errors import Unavailable
from medoid.jobs.tasks import Pull, Stage, Task
from medoid.protocol.tasks import Lost
from tests.support.driving import SCANS, SUM, Job, scans

SILENT = Unavailable("no answer")


def wait(job, seconds):
    return [attempt for _ in range(int(seconds)) for attempt in job.step(1)]


def outlasts_an_outage(job, running):
    job.down = set(job.nodes)
    job.end(running, SILENT)
    wait(job, STUCK_SECONDS - 5)
    with pytest.raises(Stuck):
        wait(job, 10)


def test_a_retry_that_has_run_for_long_is_in_no_trouble():
    job = Job(scans(1))
    job.end(job.step(), SILENT)
    running = job.step()
    assert "no answer" in job.driver.waiting_for
    running += wait(job, 2 * STUCK_SECONDS)
    assert (job.driver.waiting_for, job.driver.stalled_for(job.now)) == (None, 0)
    outlasts_an_outage(job, running)


def test_nor_is_a_task_that_has_waited_for_its_input_to_be_made_again():
    job = Job(SCANS, SUM)
    job.end(job.step())
    reader = job.step()
    job.down = {"n3"}
    job.end(reader, Lost([("scan", 3, "n3")]))
    job.end(wait(job, 2 * STUCK_SECONDS))
    outlasts_an_outage(job, job.step())


def test_a_task_that_always_fails_late_still_ends_the_job():
    job = Job(scans(1))
    with pytest.raises(Stuck):
        for _ in range(12):
            job.end(wait(job, 60), SILENT)


MERGERS = Stage(
    name="merge", round=2, tasks=tuple(Task(index=i, pulls=(Pull("scan", (0, 8)),)) for i in range(6))
)


def miss_inputs(job, running, seconds):
    """Every 5 s merger 0 misses an input, whose holder is silent just then. Scans that run again succeed."""
    for _ in range(seconds // 5):
        job.now += 5
        for attempt in [each for each in running if (each.stage, each.task.index) == ("merge", 0)]:
            running.remove(attempt)
            holder = attempt.sources[0].holders[3]
            job.down = {holder}
            job.end([attempt], Lost([("scan", 3, holder)]))
            job.down = set()
        while started := job.step():
            job.end(each for each in started if each.stage == "scan")
            running += (each for each in started if each.stage == "merge")


def merge_slowly():
    """One of the other mergers ends every minute."""
    job = Job(SCANS, MERGERS)
    job.end(job.step())
    running = job.step()
    for index in range(1, 6):
        miss_inputs(job, running, 60)
        job.end(each for each in running if each.task.index == index)
    return job, running


def test_missed_inputs_do_not_end_a_job_whose_other_tasks_are_finishing():
    job, running = merge_slowly()
    job.end(running)
    job.step()
    assert job.driver.finished


def test_making_inputs_again_is_no_progress():
    job, running = merge_slowly()
    miss_inputs(job, running, int(STUCK_SECONDS))
    with pytest.raises(Stuck, match=r"merge task 0 .* could not pull"):
        miss_inputs(job, running, 30)
