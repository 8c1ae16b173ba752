"""Limits just below and just past their bounds, and room that no count sees."""

import asyncio

import click
import numpy as np
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from medoid.catalog.data import COLLECTIONS
from medoid.cli.settings import retention_options
from medoid.errors import TooLarge
from medoid.protocol.copies import COPIES
from tests.data.helpers import Tracked, copies
from tests.support.purging import collect_garbage

pytestmark = pytest.mark.simulated

LONGEST_WINDOW = 9_000_000_000


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1, request_ttl=LONGEST_WINDOW)


@pytest.mark.parametrize("seconds", [LONGEST_WINDOW + 1, 0, -1, "inf", "nan"])
def test_a_request_window_that_etcd_cannot_keep_is_refused(seconds):
    command = click.command()(retention_options(lambda **_: None))
    refused = CliRunner().invoke(command, [f"--request-ttl={seconds}"])
    assert refused.exit_code == 2 and "--request-ttl" in refused.output


def test_the_longest_request_window_works(cluster):
    """Each of these leaves a record that is leased for the window."""
    rows = Tracked(cluster)
    rows.insert([1], request_id="untimed")
    begun = rows.call("POST", "/imports", {"fingerprint": "files"})
    rows.call("POST", f"/imports/{begun['import_id']}/finish")
    job = cluster.client().collection(rows.name).submit(1)
    assert job.wait().ids == [1]
    job.delete()


def begin(rows, name):
    return rows.call("POST", "/imports", {"fingerprint": name})["import_id"]


def test_a_collection_may_have_100_unfinished_imports(cluster):
    rows = Tracked(cluster)
    begun = [begin(rows, f"files{number}") for number in range(100)]
    with pytest.raises(TooLarge, match="100 unfinished imports"):
        begin(rows, "one more")
    assert begin(rows, "files7") == begun[7]
    rows.call("DELETE", f"/imports/{begun[0]}")
    assert begin(rows, "one more") not in begun


def test_a_collection_may_have_999_999_imports_in_all(cluster):
    rows = Tracked(cluster)

    async def skip_to_the_last():
        async with cluster.etcd() as store:
            record = (await COLLECTIONS.get(store, rows.name)).record
            await store.txn((), [COLLECTIONS.put(rows.name, replace(record, imports=999_998))])

    asyncio.run(skip_to_the_last())
    last = begin(rows, "last")
    with pytest.raises(TooLarge, match="999,999 imports"):
        begin(rows, "one more")
    assert begin(rows, "last") == last
    rows.insert([1, 2], import_id=last, part=0)
    rows.call("POST", f"/imports/{last}/finish")
    rows.check()


def test_the_lists_of_cancelled_jobs_leave_the_disks(cluster, steward):
    """They count against no quota, so a team could otherwise fill the nodes with them."""
    rows, size = Tracked(cluster), 8 * 100_000
    rows.insert(range(2000))
    points = cluster.client().collection(rows.name)
    jobs = []
    for turn in range(8):
        jobs.append(points.submit(500, exclude=np.arange(100_000) + 1999 - turn))
        jobs[-1].cancel()
    finished = sum(job.info.state != "cancelled" for job in jobs)

    def lists():
        return sum(path.stat().st_size >= size for path in copies(cluster, "blob"))

    assert finished < len(jobs) and lists() > COPIES * finished
    collect_garbage(steward)
    assert lists() <= COPIES * finished
