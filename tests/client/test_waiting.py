"""The client waits for as long as it is told to, and for a job as long as a coordinator is there."""

from unittest.mock import Mock

import pytest

from medoid.client import job, transport
from medoid.errors import Cancelled, Unavailable


def test_retry_after_is_honoured(monkeypatch):
    monkeypatch.setattr(transport, "time", clock := Mock())
    reply = Mock(status=429, data=b'{"error": "too fast"}', headers={"Retry-After": "2"})
    transport.Transport(["http://a"], None)._rest("http://a", transport._refusal("http://a", reply), 1)
    assert clock.sleep.call_args.args[0] >= 2


@pytest.mark.parametrize(
    "is_there, timeout, outcome",
    [(True, None, Cancelled), (True, 0, Unavailable), (False, None, Unavailable)],
)
def test_waiting_for_a_job_outlasts_a_lost_quorum(monkeypatch, is_there, timeout, outcome):
    monkeypatch.setattr(job, "_POLL", 0)
    answers = [*[Unavailable("no quorum")] * 5, Mock(state="cancelled", failure=None)]
    cluster = Mock(call=Mock(side_effect=answers), is_anyone_there=lambda: is_there)
    with pytest.raises(Unavailable) as raised:
        job.Job(cluster, Mock(job="one", state="running")).wait(timeout)
    assert raised.type is outcome
