"""A node that cannot open a file for a while has no internal error, which would refuse the job."""

import errno
from types import SimpleNamespace
from unittest import mock

from medoid.errors import Unavailable
from medoid.node.tasks import runner
from medoid.node.tasks.desk import Desk

NONE_LEFT = OSError(errno.EMFILE, "Too many open files")


async def test_a_task_ends_although_its_memory_cannot_be_read(monkeypatch):
    monkeypatch.setattr(runner.psutil, "Process", mock.Mock(side_effect=NONE_LEFT))
    assert await runner._in_thread(lambda: "output", lambda: 3) == ("output", 0)


async def test_a_task_that_the_machine_fails_is_tried_elsewhere():
    desk, news = Desk("url", SimpleNamespace(run=mock.AsyncMock(side_effect=NONE_LEFT)), None), []
    await desk._run(
        SimpleNamespace(stage="leaf", job="j"), SimpleNamespace(task=SimpleNamespace(index=0)), news.append
    )
    assert [each.status for each in news] == [Unavailable.status]
