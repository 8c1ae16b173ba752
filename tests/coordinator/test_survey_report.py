"""When the steward's report may stand in for a new survey."""

from unittest.mock import AsyncMock

from msgspec.structs import replace

from medoid.api.operations import Health
from medoid.catalog.tables import Stored
from medoid.coordinator.upkeep import report
from medoid.coordinator.upkeep.report import Reporter, basis_of
from medoid.protocol.nodes import NodeInfo

NODES = {name: NodeInfo(name=name, machine=name, box="", cores=1, url=name, algorithm=5) for name in "abc"}


async def test_a_report_is_clean_only_while_the_same_disks_answer(monkeypatch):
    async def current(nodes=NODES, answering="ab", now=0, problems=()):
        health = Health(problems=list(problems))
        last = report._Report(at=0, health=health, stalled=0, basis=basis_of(NODES, "ab"))
        monkeypatch.setattr(report._REPORT, "get", AsyncMock(return_value=Stored("", last, 1, 1)))
        return await Reporter(None).current(now, basis_of(nodes, answering))

    assert (await current()).problems == []
    wiped = NODES | {"a": replace(NODES["a"], disk="new")}
    for changed in await current(answering="a"), await current(nodes=wiped):
        assert changed.problems == changed.passing != []
    assert await current(now=1000) is None
    assert await current(problems=["a file is lost"]) is None
