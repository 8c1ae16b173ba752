"""Each fault gets the whole wait, however long ago a task met its first."""

import pytest

from medoid.coordinator.jobs.driver import STUCK_SECONDS, Stuck
from medoid.errors import Unavailable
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
