"""What the steward makes of nodes that answer, but whose disks hang or refuse to delete."""

import os
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import pytest

from medoid.api.purges import PurgeInfo
from medoid.catalog.data import BLOBS
from medoid.catalog.purges import Purge
from medoid.catalog.tables import Stored
from medoid.coordinator.purge.remnants import Remnants
from medoid.coordinator.upkeep.survey import Holdings, Listing
from tests.data.helpers import Tracked, copies
from tests.support.cluster import eventually
from tests.support.stepping import Stepper

pytestmark = pytest.mark.simulated


async def test_a_purge_names_a_node_that_cannot_delete():
    file = "catalog-segment-1"
    holdings = {"sound": Holdings(), "read-only": Holdings(names={file}, stuck=[file])}
    remnants = Remnants(SimpleNamespace(etcd=None), SimpleNamespace(holdings=holdings, nodes={}))
    remnants._record, remnants._dropped = AsyncMock(), AsyncMock(return_value=[])
    info = PurgeInfo(purge="p", collection="c", state="collecting")
    stored = Stored("uid/p", Purge(info=info, uid="uid", owner="", through=1, at=0), 1, 1)
    with patch.object(BLOBS, "get", AsyncMock(return_value=None)):
        await remnants.step(stored, Listing(floor=1, catalog="catalog", abandoned=set()), [])
    info = remnants._record.call_args.args[1].info
    assert (info.state, info.waits_for_nodes) == ("waiting", ["read-only"])


@pytest.mark.real  # a real hang would stop the whole simulation
def test_status_names_a_node_on_which_opening_a_file_hangs(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1)
    points = Tracked(cluster, partitions=1)
    points.insert(range(10))
    points.snapshot("v1")
    name = points.layout().tablets[0].segments[0].file.name
    (path,) = eventually(lambda: [each for each in copies(cluster, nodes=["node-0"]) if each.stem == name])
    os.mkfifo(pipe := path.with_name("pipe"))
    pipe.rename(path)  # it has changed, so the node opens it
    eventually(
        lambda: "The disk hangs or cannot be read on node-0." in cluster.client().status().problems,
        timeout=120,
    )
    points.check("v1")


def test_a_segment_of_the_second_format_is_copied_as_it_is(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1)
    (steward := Stepper(cluster)).take_over()  # or a merge would replace it
    points = Tracked(cluster, partitions=1)
    points.insert(range(100))
    points.snapshot("v1")
    points.delete(range(50))
    points.snapshot("v2")
    name = points.layout().tablets[0].segments[-1].file.name

    def contents():
        return [path.read_bytes() for path in copies(cluster, "segment") if path.stem == name]

    sound = contents()[0]
    assert sound.startswith(b"medoid\x02")
    cluster.wipe("node-0")
    cluster.up()
    eventually(lambda: steward.do("mend") or contents() == [sound] * 3, what="the third copy")
