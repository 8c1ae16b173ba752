"""An address that a node had before may still reach it. It must never pass work on to itself."""

import asyncio
from unittest import mock

import pytest

from medoid.errors import NotFound
from medoid.node.crew import Crew
from medoid.node.tasks.broadcast import Broadcast
from medoid.node.tasks.desk import Desk
from medoid.node.tasks.exchange import Exchange
from medoid.protocol.outputs import Shared, Slice, Slices
from medoid.protocol.tasks import Release

OWN, FORMER, NEIGHBOUR = "https://localhost:1/m-1", "https://127.0.0.1:1/m-1", "https://localhost:2/m-m-1"


async def test_it_runs_and_releases_its_own_tasks_and_passes_on_those_of_others():
    runner, dispatcher, news = (
        mock.Mock(run=mock.AsyncMock(return_value="done")),
        mock.Mock(),
        asyncio.Queue(),
    )
    desk = Desk(OWN, runner, dispatcher)
    for url in (FORMER, NEIGHBOUR):
        desk._start(mock.Mock(), mock.Mock(node=url), news.put_nowait, 1)
    desk._take([Release("job", [FORMER, NEIGHBOUR])])
    assert [(name, url) for name, (url, *_), _ in dispatcher.mock_calls] == [
        ("start", NEIGHBOUR),
        ("release", NEIGHBOUR),
    ]
    assert await news.get() == "done"
    runner.release.assert_called_once_with("job")


async def test_it_takes_its_own_slices_from_its_cache():
    exchange = Exchange(OWN, None, mock.Mock(rows=lambda *_: "rows"))
    assert await exchange.of_crew(Slices("job", [wanted := Slice("key", FORMER)])) == {wanted: "rows"}


async def test_it_does_not_wait_for_itself_to_send_a_table_that_it_has_lost():
    broadcast = Broadcast(OWN, None, None, mock.Mock(whole=lambda *_: None))
    with pytest.raises(NotFound, match="no longer has"):
        await broadcast.obtain(Shared(job="job", key="key", holder=FORMER), FORMER, [FORMER])


async def test_it_answers_a_survey_for_itself():
    crew = Crew(OWN, None, mock.AsyncMock(return_value="inventory"))
    assert await crew.answer({FORMER: ""}, None) == {FORMER: "inventory"}
