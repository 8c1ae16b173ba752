"""A frame whose holders are down is made again only if the job could then run."""

from types import SimpleNamespace
from unittest import mock

import pytest

from medoid.coordinator.jobs import frames
from medoid.errors import Unavailable
from medoid.jobs.plan import ALGORITHM_VERSION


@pytest.mark.parametrize(("down", "said"), [("abc", r"partition 7 \(on a, b, c\)"), ("ab", "made again")])
async def test_a_job_names_the_partition_that_it_would_wait_for_anyway(down, said, monkeypatch):
    stored = SimpleNamespace(record=SimpleNamespace(frame=f"{ALGORITHM_VERSION}-x"))
    for table in "SNAPSHOTS", "BLOBS":
        monkeypatch.setattr(frames, table, mock.Mock(get=mock.AsyncMock(return_value=stored)))
    monkeypatch.setattr(frames.Frames, "_is_in_reach", mock.AsyncMock(return_value=False))
    data = mock.Mock()
    data.context.members.down.return_value = [SimpleNamespace(name=name) for name in down]
    data.snapshots.partitions = mock.AsyncMock(return_value=[SimpleNamespace(index=7, rows=1, holders="abc")])
    with pytest.raises(Unavailable, match=said):
        await frames.Frames(data, mock.AsyncMock(side_effect=Unavailable("made again"))).of(mock.Mock())
