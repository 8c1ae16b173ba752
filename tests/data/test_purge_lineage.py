"""A purge follows its rows through annotations, drops and transfers, and spares other teams."""

import asyncio
from functools import partial

import pyarrow as pa
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from medoid.api.results import outline_of, reissued
from medoid.catalog.data import UNTIMED_RECEIPTS
from medoid.catalog.jobs import JOBS, driving, job_blob
from medoid.catalog.segment_names import is_segment
from medoid.coordinator.purge.downloads import PurgeWatch
from medoid.coordinator.upkeep.garbage import Garbage
from medoid.errors import BadRequest, Conflict, NotFound
from medoid.rows.annotating import is_among
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.times import times_in_text
from tests.support.annotating import annotated, begin_purge, entries
from tests.support.backups import back_up
from tests.support.cluster import team_client
from tests.support.purging import NODES, Crowd, collect_garbage, holders
from tests.support.quoting import fail, on_coordinator, quotes, running

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@pytest.fixture(autouse=True)
def no_backup_is_left(cluster):
    yield
    cluster.up().transport().request("DELETE", "/v1/catalog/backups")


@pytest.mark.parametrize("is_finished", [True, False])
def test_a_kept_result_in_a_backup_loses_the_values_of_purged_entries(
    cluster, steward, tmp_path, is_finished
):
    crowd = Crowd(cluster)
    notes, secret = crowd.points.annotate(f"{crowd.name}-notes"), f"secret of {crowd.name}"
    notes.insert(crowd.names, person=[secret] + ["other"] * 199)
    kept, plain = crowd.keep(2, with_=notes.name, stratify="person"), crowd.keep(3)
    before = kept.wait()
    assert secret in repr(before.groups)
    back_up(cluster, file := tmp_path / "backup.json")
    begin_purge(notes, crowd.names[:1])
    if is_finished:
        steward.until()
        assert not holders(cluster, [secret.encode()], NODES)
    crowd.restore(file)
    after = cluster.client().job(kept.id).wait()
    assert (after.ids, after.groups, after.repeatable) == (before.ids, {}, False)
    steward.until()
    assert cluster.client().job(plain.id).wait().repeatable
    assert not holders(cluster, [secret.encode()], NODES)


def test_the_purge_of_a_dropped_annotation_reaches_the_results_that_read_it(cluster, steward):
    crowd = Crowd(cluster)
    labels = annotated(cluster, crowd, "label")
    job, plain = crowd.points.submit(2, with_=labels.name, columns=["label"]), crowd.points.submit(2)
    result, picks = job.wait(), plain.wait().ids
    labels.drop()
    begin_purge(cluster.client().dropped_collection(labels.name), result.ids[:1])
    steward.until()
    with pytest.raises(NotFound, match="erased by a purge"):
        cluster.client().job(job.id).wait()
    assert cluster.client().job(plain.id).wait().ids == picks


def test_a_result_that_records_no_sources_is_reached_by_its_owners_purge_alone(cluster, steward):
    crowd = Crowd(cluster)
    picks = (job := crowd.points.submit(2)).wait().ids

    async def as_release_4_wrote_it(data):
        stored = await JOBS.get(data.context.etcd, job.id)
        await data.context.etcd.txn((), [JOBS.put(job.id, replace(stored.record, sources=UNSET))])

    on_coordinator(cluster, as_release_4_wrote_it)
    crowd.points.drop()
    begin_purge(team_client(cluster).create_collection(crowd.name, 2, id_type="string"), picks)
    steward.until()
    assert cluster.client().job(job.id).wait().ids == picks
    begin_purge(cluster.client().dropped_collection(crowd.name), picks)
    steward.until()
    with pytest.raises(NotFound, match="erased by a purge"):
        cluster.client().job(job.id).wait()


def test_a_result_that_outlived_its_rows_loses_the_groups_that_only_its_parameters_name(cluster, steward):
    crowd = Crowd(cluster)
    (job := crowd.points.submit(2, objective="rbf", gamma=0.1)).wait()

    async def as_auto_leaves_it_for_thousands_of_groups(data):
        table = decode_table(await data.blobs.read(name := job_blob(job.poll(), "result")))
        request = replace(outline_of(table).request, group_parameters=(("somebody", 2.0),))
        async with data.blobs.staged({name: encode_table(reissued(table, request=request))}) as along:
            await data.context.etcd.txn(*along)

    on_coordinator(cluster, as_auto_leaves_it_for_thousands_of_groups)
    assert cluster.client().job(job.id).wait().request.group_parameters
    crowd.points.drop()
    crowd.purge(["her row"])
    steward.until()
    assert not cluster.client().job(job.id).wait().request.group_parameters


def test_the_purge_of_a_dropped_collection_waits_for_its_segments(cluster, steward, monkeypatch):
    crowd, remove = Crowd(cluster), Garbage._remove
    crowd.points.snapshot()
    crowd.points.drop()
    state = crowd.purge(crowd.names[:1])

    async def all_but_segments(self, node, names, floor):
        await remove(self, node, {name for name in names if not is_segment(name)}, floor)

    with monkeypatch.context() as patch:  # as when theirs is the last grace to end
        patch.setattr(Garbage, "_remove", all_but_segments)
        steward.until("collecting")
        for _ in range(3):
            collect_garbage(steward)
            steward.do("purge", "purge")
        assert state()["state"] == "collecting" and crowd.left_of(crowd.names[:1])
    steward.until()
    assert not crowd.left_of(crowd.names[:1])


def test_a_purges_request_id_is_new_after_the_request_window(cluster, steward):
    crowd = Crowd(cluster, partitions=1)
    crowd.purge(names := crowd.names[:1], request_id="erase")
    window_ends = [UNTIMED_RECEIPTS.delete_under("")]
    on_coordinator(cluster, lambda data: data.context.etcd.txn((), window_ends))
    crowd.write(names)
    crowd.purge(names, request_id="erase")
    steward.until()
    assert names[0] not in crowd.ids()


@pytest.mark.parametrize("is_dropped", [False, True])
def test_only_its_receipt_makes_a_purge_a_copy(cluster, steward, is_dropped):
    crowd = Crowd(cluster, partitions=1)
    marks, names = annotated(cluster, crowd, "mark"), crowd.names[:1]
    if is_dropped:
        crowd.points.drop()
    first, copy = (crowd.purge(names, request_id="erase")()["purge"] for _ in range(2))
    with pytest.raises(Conflict, match="another write"):
        crowd.purge(crowd.names[1:2], request_id="erase")
    steward.until()
    marks.insert(names, mark=["written again"])
    assert first == copy == crowd.purge(names, request_id="erase")()["purge"]
    on_coordinator(cluster, lambda data: data.context.etcd.txn((), [UNTIMED_RECEIPTS.delete_under("")]))
    assert crowd.purge(names, request_id="erase")()["purge"] != first
    steward.until()
    assert names[0] not in entries(cluster, marks.name)


def test_a_request_id_that_is_used_again_swallows_no_other_change(cluster):
    crowd, call = Crowd(cluster, partitions=1), cluster.transport().call
    take = partial(call, "POST", f"/v1/collections/{crowd.name}/snapshots", message={"request_id": "daily"})
    before = take()["rows"]
    crowd.write(["one more"])
    assert take()["rows"] == before + 1
    asked = {"name": f"{crowd.name}-2", "dim": 2, "request_id": "make"}
    assert len({call("POST", "/v1/collections", message=asked)["uid"] for _ in range(2)}) == 1
    with pytest.raises(Conflict, match="exists already"):
        call("POST", "/v1/collections", message=asked | {"dim": 3})


def job_that_names(crowd, group):
    options = {"objective": "rbf", "gamma": 0.1, "group_parameters": [(group, 2.0)]}
    (job := crowd.points.submit(2, stratify="person", **options)).wait()
    assert job.poll().request.group_parameters == ((group, 2.0),)
    return job


@pytest.mark.parametrize("fate", ["erased", "kept", "dropped"])
def test_a_request_loses_the_names_of_its_groups(cluster, steward, fate):
    crowd = Crowd(cluster, partitions=1)
    crowd.points.insert(["jane"], [[1] * 16], person=[name := f"Jane of {crowd.name}"])
    (job := job_that_names(crowd, name)).cancel()  # which has ended, but the reply is recorded
    if fate == "kept":
        job.keep()
    if fate == "dropped":
        crowd.points.drop()
    crowd.purge(["jane"])
    steward.until()
    assert job.poll().state == ("refused" if fate == "erased" else "done")
    assert name not in repr(cluster.client().jobs())
    assert not holders(cluster, [name.encode()])


@pytest.mark.parametrize("is_dropped", [False, True])
def test_so_does_that_of_a_cancelled_job(cluster, steward, is_dropped):
    crowd = Crowd(cluster, partitions=1)
    crowd.points.insert(["jane"], [[1] * 16], person=[name := f"Jane of {crowd.name}"])
    nobody_drives = [driving(crowd.name, cluster.node_url("node-0"), 0)]
    on_coordinator(cluster, lambda data: data.context.etcd.txn((), nobody_drives))
    options = {"objective": "rbf", "gamma": 0.1, "group_parameters": [(name, 2.0)], "stratify": "person"}
    asked = {"collection": crowd.name, "job": crowd.name, "k": 2, **options}
    cluster.transport().call("POST", "/v1/jobs", message=asked)
    (job := cluster.client().job(crowd.name)).cancel()
    if is_dropped:
        crowd.points.drop()
    crowd.purge(["jane"])
    steward.until()
    assert (job.poll().state, holders(cluster, [name.encode()])) == ("cancelled", set())


@pytest.mark.parametrize("is_finished", [True, False])
def test_so_does_one_in_a_backup_unless_its_snapshot_stays(cluster, steward, tmp_path, is_finished):
    crowd = Crowd(cluster, partitions=1)
    crowd.points.insert(["john"], [[2] * 16], person=["John"])
    (earlier := job_that_names(crowd, "John")).keep()
    crowd.points.insert(["jane"], [[1] * 16], person=[name := f"Jane of {crowd.name}"])
    (job := job_that_names(crowd, name)).keep()
    picks = job.wait().ids
    back_up(cluster, file := tmp_path / "backup.json")
    crowd.purge(["jane"])
    if is_finished:
        steward.until()
        assert not holders(cluster, [name.encode()])
    crowd.restore(file)
    assert name not in repr(cluster.client().jobs())
    steward.until()
    assert not holders(cluster, [name.encode()])
    assert cluster.client().job(job.id).wait().ids == picks
    assert cluster.client().job(earlier.id).poll().request.group_parameters == (("John", 2.0),)


def test_a_backups_request_keeps_a_name_that_another_job_loses(cluster, steward, tmp_path):
    crowd = Crowd(cluster, partitions=1)
    crowd.points.insert(["john"], [[2] * 16], person=["John"])
    (earlier := job_that_names(crowd, "John")).keep()
    crowd.points.insert(["jane"], [[1] * 16], person=[name := f"Jane of {crowd.name}"])
    options = {"objective": "rbf", "gamma": 0.1, "group_parameters": [(name, 2.0), ("John", 2.0)]}
    (job := crowd.points.submit(2, stratify="person", **options)).wait()
    job.keep()
    back_up(cluster, file := tmp_path / "backup.json")
    for each in earlier, job:  # so that only the backup has them
        each.delete()
    crowd.purge(["jane"])
    steward.until()
    assert not holders(cluster, [name.encode()])
    crowd.restore(file)
    assert cluster.client().job(earlier.id).poll().request.group_parameters == (("John", 2.0),)


def test_replies_and_their_repeats_name_the_groups_until_a_purge(cluster, steward):
    crowd, http = Crowd(cluster, partitions=1), cluster.transport()
    crowd.points.insert(["jane"], [[1] * 16], person=[name := f"Jane of {crowd.name}"])
    options = {"objective": "rbf", "gamma": 0.1, "group_parameters": [[name, 2.0]], "stratify": "person"}
    asked, job = {"collection": crowd.name, "job": crowd.name, "k": 2, **options}, f"/v1/jobs/{crowd.name}"
    replies = [http.call("POST", "/v1/jobs", message=asked) for _ in range(2)]
    cluster.client().job(crowd.name).wait()
    replies += [http.call("POST", f"{job}/keep"), http.call("DELETE", job)]
    assert [each["request"]["group_parameters"] for each in replies] == [[[name, 2.0]]] * 4
    crowd.purge(["jane"])
    steward.until()
    assert name not in repr(http.call("DELETE", job))
    assert not holders(cluster, [name.encode()])


@pytest.mark.parametrize("source", ["rows", "entries"])
def test_a_download_is_cut_off_by_its_owners_purge_after_a_drop(cluster, steward, source):
    crowd = Crowd(cluster)
    read = crowd.points if source == "rows" else annotated(cluster, crowd, "label")
    read.snapshot("v1")

    def purge(collection):
        begin_purge(collection, crowd.names[:1])
        steward.until()

    async def download(data):
        watch = PurgeWatch.of_snapshot(data, read.info.uid, "v1")
        read.drop()
        await asyncio.to_thread(purge, team_client(cluster).create_collection(read.name, 2, id_type="string"))
        await watch._look()
        own = cluster.client().dropped_collection(crowd.name) if source == "rows" else crowd.points
        await asyncio.to_thread(purge, own)
        with pytest.raises(NotFound, match="a purge has stopped"):
            await watch._look()

    on_coordinator(cluster, download)


def test_dropped_collections_are_purged_alone_beside_a_namesake_with_other_ids(cluster, steward, tmp_path):
    crowd, client = Crowd(cluster), cluster.client()
    labels = annotated(cluster, crowd, "label")
    crowd.points.drop()
    (later := client.create_collection(crowd.name, 2)).insert([7], [[1, 0]])
    later.annotate(marks := f"{crowd.name}-marks").insert([7], n=[1])
    back_up(cluster, file := tmp_path / "backup.json")
    begin_purge(client.dropped_collection(crowd.name), [crowd.names[0], "7"])
    crowd.restore(file)
    steward.until()
    assert sorted(entries(cluster, labels.name)) == crowd.names[1:]
    assert [list(entries(cluster, name)) for name in (crowd.name, marks)] == [[7], [7]]


def test_a_refusal_that_quotes_a_row_is_not_recorded_in_etcd(cluster):
    crowd, born = Crowd(cluster), "31/01/1984 Jane Doe"
    crowd.points.insert(["jane"], [[1] * 16], born=[born])
    with pytest.raises(BadRequest, match=born):
        crowd.points.submit(2, given_where="born >= '1985-01-01'")
    assert not holders(cluster, [born.encode()], "data/etcd-*/")


def test_a_transfer_that_runs_through_a_purge_does_not_store_its_bad_rows_again(cluster, steward):
    crowd = Crowd(cluster)
    info = running(cluster, crowd.name)
    assert quotes(cluster, info) == 1
    crowd.purge(crowd.names[:1])
    steward.until()
    fail(cluster, info)
    assert quotes(cluster, info) == 0


def test_the_purge_of_an_annotation_reaches_the_error_of_an_export_that_read_it(cluster, steward):
    crowd = Crowd(cluster)
    labels = annotated(cluster, crowd, "label")
    fail(cluster, info := running(cluster, crowd.name, kind="export", annotations=[f"{labels.name}@v1"]))
    assert quotes(cluster, info) == 2
    begin_purge(labels, crowd.names[:1])
    steward.until()
    assert quotes(cluster, info) == 0


def test_a_purge_spares_the_reports_of_another_teams_namesake(cluster, steward):
    crowd = Crowd(cluster)
    crowd.points.drop()
    team_client(cluster, team="vision").create_collection(crowd.name, 2)
    fail(cluster, info := running(cluster, crowd.name, team="vision"))
    begin_purge(cluster.client().dropped_collection(crowd.name), crowd.names[:1])
    steward.until()
    assert quotes(cluster, info) == 2


@pytest.mark.parametrize(
    "values, ids",
    [
        (pa.array([2301.0012, 2301.00121]), ["2301.00120", "02301.00121", "x"]),
        (pa.array([20.0, 21.0]), [20]),
        (pa.array([20, 21]), ["20", "21.0"]),
        (
            times_in_text(pa.array(["2024-03-01T11:00", "2024-03-01T12:00"])),
            ["2024-03-01T12:00+01:00", "2024-02-30"],
        ),
        (pa.array([True, False]), ["TRUE"]),
    ],
)
def test_ids_are_found_in_a_column_that_was_read_as_another_type(values, ids):
    assert is_among(pa.chunked_array([values]), pa.chunked_array([ids])).to_pylist() == [True, False]
