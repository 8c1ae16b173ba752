"""What a purge cannot search or change keeps it open, and delays nothing else."""

import asyncio
import base64

import pyarrow as pa
import pytest

from medoid.api.collections import BeginImport
from medoid.catalog.data import SEALERS
from medoid.catalog.layout import decode_layout
from medoid.catalog.losses import CONTENTS
from medoid.coordinator.data.fencing.whereabouts import read_named, whereabouts
from medoid.coordinator.data.writes import tail
from medoid.coordinator.upkeep.held import HeldFiles
from medoid.errors import NotFound
from medoid.rows.placement import hash_ids, partition_of
from tests.data.helpers import coordinator, copies
from tests.support.annotating import annotated, entries
from tests.support.backups import back_up
from tests.support.purging import Crowd, holders, scan, stop_without

pytestmark = pytest.mark.simulated


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, coordinators=1)


def file_names(cluster):
    return {path.name for path in copies(cluster)}


def assert_retired(crowd, snapshot):
    with pytest.raises(NotFound, match="retired"):
        crowd.ids(snapshot)


def test_a_later_purge_goes_on_while_an_annotation_is_out_of_reach(cluster, steward):
    crowd = Crowd(cluster)
    crowd.points.snapshot()
    before, (first, second) = file_names(cluster), crowd.names[:2]
    (labels := annotated(cluster, crowd, "label")).snapshot()
    bring_back = stop_without(cluster, lambda path: "-segment-" in path.name and path.name not in before)
    cluster.up()
    (tried,) = crowd.points.delete([first], purge=True, dry_run=True).purges
    assert (tried.matched, tried.waits_for_annotations) == (1, [labels.name])
    state = crowd.purge([first])
    steward.do("purge", "purge")
    assert state()["waits_for_annotations"] == [labels.name]
    crowd.write([first])
    kept = crowd.keep(1, snapshot=crowd.points.snapshot("v2").name, candidates_ids=[first])
    crowd.purge([second])
    steward.do("purge", "purge")
    assert_retired(crowd, "v2")
    bring_back()
    cluster.up()
    steward.until()
    assert cluster.client().job(kept.id).wait().ids == [first]  # a new row, which the first purge spares
    assert sorted(entries(cluster, labels.name)) == crowd.names[2:]


def test_annotations_lose_their_entries_while_a_partition_is_out_of_reach(cluster, steward):
    crowd = Crowd(cluster)
    crowd.points.snapshot()
    before, (first, second) = file_names(cluster), crowd.names[:2]
    (groups := crowd.points.annotate(f"{crowd.name}-groups")).insert(
        crowd.names[1:3], representative=[first, second]
    )
    (labels := annotated(cluster, crowd, "label")).snapshot("v1")
    earlier = groups.begin_import(BeginImport(fingerprint="earlier")).import_id
    bring_back = stop_without(cluster, lambda path: "-segment-" in path.name and path.name in before)
    cluster.up()
    state = crowd.purge([first])
    steward.do("purge", "purge", "purge")
    assert (state()["state"], state()["matched"]) == ("erasing", None)
    assert [sorted(entries(cluster, each.name)) for each in (labels, groups)] == [
        crowd.names[1:],
        crowd.names[2:3],
    ]
    with pytest.raises(NotFound, match="retired"):
        list(labels.read_rows("v1"))
    groups.send_rows(pa.table({"id": [second], "representative": [first]}), {"import_id": earlier, "part": 0})
    groups.finish_import(earlier)  # after the search, as a job on a snapshot that is not yet retired may
    bring_back()
    cluster.up()
    steward.until()
    assert (state()["matched"], crowd.left_of([first])) == (1, set())


def test_a_kept_result_that_is_out_of_reach_leaves_no_snapshot_readable(cluster, steward):
    crowd = Crowd(cluster)
    snapshot, before = crowd.points.snapshot("v1").name, file_names(cluster)
    picks = (kept := crowd.keep(1, snapshot=snapshot)).wait().ids
    bring_back = stop_without(cluster, lambda path: "-blob-" in path.name and path.name not in before)
    cluster.up()
    state = crowd.purge(picks)
    steward.do("purge", "purge")
    assert (state()["state"], state()["waits_for_jobs"]) == ("erasing", [kept.id])
    assert_retired(crowd, snapshot)
    bring_back()
    cluster.up()
    steward.until()
    assert (state()["waits_for_jobs"], crowd.left_of(picks)) == ([], set())


@pytest.mark.parametrize("is_away_again", [False, True])
def test_a_backup_that_was_made_without_its_layout_loses_the_rows(cluster, steward, tmp_path, is_away_again):
    crowd, file = Crowd(cluster), tmp_path / "backup.json"
    crowd.points.snapshot()
    bring_back = stop_without(cluster, lambda path: "-layout-" in path.name or "-segment-" in path.name)
    back_up(cluster.up(), file, code=3)
    if is_away_again:
        crowd.points.drop()
        state = crowd.purge(crowd.names[:1])
        steward.until("waiting")
        assert len(state()["waits_for_backups"]) == 1
    else:
        bring_back()
        cluster.up()
        crowd.purge(crowd.names[:1])
        steward.until()
    bring_back()  # as an old disk does
    crowd.restore(file)
    assert crowd.ids() == set(crowd.names[1:])


def test_no_layout_keeps_the_fingerprint_of_a_purged_row(cluster, steward, tmp_path, monkeypatch):
    crowd = Crowd(cluster)
    crowd.points.snapshot()
    monkeypatch.setattr(tail, "_FEW_TABLETS", 0)

    async def seal_into_the_tail(write, names):
        """It holds the lock, since the running coordinator would fold the tail of so few tablets."""
        async with steward.steward() as (data, _):
            collection = (await data.collections.get(crowd.name)).record
            await data.context.etcd.txn((), [SEALERS.put(collection.uid, "test", data.context.lease.id)])
            await asyncio.to_thread(write, names)
            await data.sealer.seal(collection)

    asyncio.run(seal_into_the_tail(crowd.write, crowd.names[:100]))
    back_up(cluster, tmp_path / "backup.json")

    async def count():
        async with coordinator(cluster) as data:
            collection = (await data.collections.get(crowd.name)).record
            names = [(await data.layouts.head(collection)).record.layout.name]
            (held,) = await HeldFiles(data.context.etcd, data.replicas).read()
            names += [name for name in held.files if "-layout-" in name]
            places = await whereabouts(data.context)
            files = [await read_named(data.context, data.replicas, name, places[name]) for name in names]
            layouts = [decode_layout(content) for _, content in files]
            return [
                (
                    any(segment.is_tail for segment, _ in each.stored()),
                    sum(map(len, each.outdated.values())) // 4,
                )
                for each in layouts
            ]

    assert asyncio.run(count()) == [(True, 100)] * 2
    # A purge's seal folds the tail into each tablet that it touches, so these spare one of the three.
    places = partition_of(hash_ids(pa.array(crowd.names[:100])), 3)
    purged = [crowd.names[at] for at in (*(places == 0).nonzero()[0][:2], (places == 1).argmax())]
    asyncio.run(seal_into_the_tail(crowd.purge, purged))
    steward.until()
    assert asyncio.run(count()) == [(True, 97)] * 2


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="accept-loss needs them if the write's file is lost"
)
def test_etcds_log_keeps_no_fingerprint_of_a_purged_row(cluster, steward):
    crowd = Crowd(cluster)
    crowd.points.snapshot()
    crowd.write(["lone"])
    (contents,) = scan(cluster, CONTENTS)
    crowd.purge(["lone"])
    steward.until()
    assert not holders(cluster, [base64.b64encode(contents.record.fingerprints)], "data/etcd-*/")


def test_a_staged_entry_that_names_the_row_becomes_a_delete_that_outranks_a_missing_part(cluster, steward):
    crowd = Crowd(cluster)
    groups, (purged, member, other) = crowd.points.annotate(f"{crowd.name}-groups"), crowd.names[:3]
    path, call = f"/v1/collections/{groups.name}", cluster.transport().call
    begun = call("POST", f"{path}/imports", message={"fingerprint": "two parts"})["import_id"]

    def send(part, representative):
        rows = [{"id": member, "representative": representative}]
        call("POST", f"{path}/rows", message={"rows": rows}, query={"import_id": begun, "part": part})

    send(1, purged)
    state = crowd.purge([purged])
    steward.until()
    assert (state()["state"], crowd.left_of([purged])) == ("done", set())
    send(0, other)
    call("POST", f"{path}/imports/{begun}/finish")
    assert entries(cluster, groups.name) == {}


def test_a_partition_that_is_out_of_reach_leaves_no_other_readable(cluster, steward):
    crowd = Crowd(cluster.up(nodes=4), partitions=16)
    crowd.points.snapshot("v1")
    hidden = min(path.name for path in copies(cluster, "segment"))
    bring_back = stop_without(cluster, lambda path: path.name == hidden)
    cluster.up()

    async def purge_unsealed():
        async with steward.steward() as (_, acting):
            state = crowd.purge(crowd.names)
            for _ in range(2):
                await acting._purge()
            return state

    state = asyncio.run(purge_unsealed())
    assert_retired(crowd, "v1")
    bring_back()
    cluster.up()
    steward.until()
    assert [state()[fact] for fact in ("matched", "snapshots", "named")] == [200, 1, ["v1"]]
