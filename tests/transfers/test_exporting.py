"""Exports of some rows and columns, and exports that the nodes write."""

import asyncio
import contextlib
import io
import json
import os
import shutil

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest
from fsspec.implementations.local import LocalFileSystem
from msgspec.structs import replace

import medoid
from medoid.api.export import Contents, stamp_in
from medoid.api.headers import SKIP
from medoid.catalog.transfers import DRIVERS, transfer_blob
from medoid.coordinator.transfers.exporting import ExportRequest
from medoid.coordinator.transfers.service import Transfers
from medoid.exporting.bucket import Bucket
from medoid.exporting.folder import Folder
from medoid.rows.schema import to_matrix
from medoid.rows.selection import Selection
from tests.client.helpers import cli, cli_json, refusal
from tests.data.helpers import coordinator
from tests.support.cluster import eventually, team_client
from tests.support.exports import Steps
from tests.support.importing import column

pytestmark = pytest.mark.simulated

ROWS = 600
IDS = np.arange(ROWS)
X = np.random.default_rng(0).normal(size=(ROWS, 5)).astype("f4")
WRITERS = pytest.mark.parametrize("by", ["nodes", "client"])


@pytest.fixture
def points(client, name):
    collection = client.create_collection(name, 5, partitions=7, placement_key=12345)
    collection.insert(IDS, X, day=IDS % 10, score=(IDS % 10 / 10).astype("f4"), text=list(map(str, IDS)))
    return collection


@pytest.fixture
def labels(points, name):
    points.annotate(f"{name}-labels").insert(IDS[::2], label=IDS[::2] % 3, day=-IDS[::2])
    return f"{name}-labels"


@pytest.fixture
def go_on(cluster, name, points, shared):
    """Lets a coordinator drive the transfer `name`, an export of "v1"."""

    async def submit():
        async def take():
            return await data.snapshots.take(name, "v1"), Selection()

        async with coordinator(cluster) as data:
            await data.context.etcd.txn([], [DRIVERS.put(name, "nobody")])
            await Transfers(data).submit_export(name, "admin", str(shared), take)

    async def release():
        async with cluster.etcd() as store:
            await store.txn([], [DRIVERS.delete(name)])

    points.snapshot("v1")
    asyncio.run(submit())
    return lambda: asyncio.run(release())


def contents(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def test_the_nodes_write_the_very_files_that_a_client_does(client, name, shared, tmp_path):
    collection = client.create_collection(name, 5, id_type="string", partitions=200)  # some are empty
    collection.insert(list(map(str, IDS)), X, day=IDS % 10)
    by_nodes, by_client = (cli_json("export", name, folder) for folder in (shared / "a/b", tmp_path / "own"))
    assert by_nodes["transfer"] and not by_client["transfer"]
    assert contents(shared / "a/b") == contents(tmp_path / "own")
    assert (by_nodes["rows"], by_nodes["files"], by_nodes["resumed"]) == (ROWS, 200, 0)
    client.import_files(f"{name}-2", shared / "a/b", read_by="client")
    assert client.collection(f"{name}-2").snapshot().digest == by_nodes["digest"]
    assert client.export(name, shared / "a/b").resumed == ROWS
    collection.drop()  # which a pin would refuse


@WRITERS
def test_rows_and_columns_of_a_collection_and_its_annotation(client, name, labels, shared, by):
    wanted = IDS[(IDS % 6 == 4) & (IDS % 10 >= 7)]
    choice = "--where", "label = 1", "--where", "score >= 0.7", "--with", labels, "--write-by", by
    done = cli_json("export", name, shared / "some", *choice, "--columns", f"text,{labels}.day,vector")
    table = pq.read_table(shared / "some").sort_by("id")
    assert (done["rows"], done["expected_rows"]) == (len(wanted), len(wanted))
    assert np.array_equal(to_matrix(table["vector"]), X[wanted])
    assert table.drop_columns("vector").to_pydict() == {
        "id": wanted.tolist(),
        "text": list(map(str, wanted)),
        f"{labels}.day": (-wanted).tolist(),
    }
    assert "of an export" not in cli("import", f"{name}-2", shared / "some").err
    assert client.collection(f"{name}-2").snapshot().partitions == 1

    client.export(name, shared / "labels", columns=["label"], with_=done["annotations"], write_by=by)
    assert pq.read_table(shared / "labels").sort_by("id").to_pydict() == {
        "id": IDS.tolist(),
        "label": [None if each % 2 else each % 3 for each in IDS],
    }


@WRITERS
def test_a_folder_takes_only_the_same_choice_again(client, name, points, shared, by):
    where = f"day in ({', '.join(map(str, range(5, 3000)))})"  # too long for a URL
    client.export(name, shared, where=where, write_by=by)
    before = contents(shared)
    for other in {}, {"where": "day < 5"}, {"where": where, "columns": ["day"]}:
        with pytest.raises(medoid.Conflict, match="no part of this export"):
            client.export(name, shared, write_by=by, **other)
    assert client.export(name, shared, where=where, write_by=by).resumed == ROWS // 2
    assert contents(shared) == before
    pq.write_table(pq.read_table(last := shared / max(before))[1:], last)
    with pytest.raises(medoid.Conflict, match="changed"):
        client.export(name, shared, where=where, write_by=by)


@WRITERS
def test_a_filter_that_matches_no_row_is_refused(client, name, points, shared, by):
    assert "matches no row" in refusal("export", name, shared, "--write-by", by, "--where", "day < 0")
    assert not list(shared.glob("*.parquet"))
    assert client.export(name, shared, where="day >= 5", write_by=by).rows == ROWS // 2


@WRITERS
def test_a_bad_choice_makes_no_folder(client, name, points, shared, by):
    client.create_collection(f"{name}-2", 5)
    for *choice, cause in [
        ("--where", "dya = 1", "dya"),
        ("--columns", "dya", "unknown column 'dya'"),
        ("--with", f"{name}-2", "no annotation"),
    ]:
        assert cause in refusal("export", name, shared / "out", "--write-by", by, *choice)
    assert not os.listdir(shared)


def test_over_http(client, name, labels, shared):
    call, under = client._transport.call, f"/v1/collections/{name}"
    asked = {"where": "label = 0", "columns": "label,text", "with": labels}
    begun = call("POST", f"{under}/transfers/export", message=asked | {"folder": f"file://{shared}/"})
    assert call("GET", f"/v1/transfers/{begun['transfer']}", query={"wait": 60})["rows"] == ROWS // 6
    file = client._transport.request("GET", f"{under}/snapshots/{begun['snapshot']}/export", query=asked).data
    assert pq.read_table(io.BytesIO(file)).equals(pq.read_table(shared))


def test_a_download_is_resumed_only_if_its_rows_cannot_have_changed(client, name, points, labels):
    def lines(annotation, skip):
        path, query = f"/v1/collections/{name}/snapshots/v1/rows", {"with": annotation, "where": "label = 0"}
        return client._transport.request("GET", path, query=query, headers={SKIP: skip}).data.splitlines()

    for each in points, client.collection(labels):
        each.snapshot("v1")
    first = lines(labels, "0")
    client.collection(labels).insert(IDS, label=IDS % 2)
    assert lines(f"{labels}@v1", "50") == first[50:] != []
    with pytest.raises(medoid.BadRequest, match="NAME@SNAPSHOT"):
        lines(labels, "50")


def test_the_nodes_write_only_where_they_may(cluster, client, name, points, shared, tmp_path):
    team, outside = team_client(cluster, "read", name), tmp_path / "shared-not"
    own = cluster.data_dir(cluster.slots("node")[0].name) / "out"
    outside.mkdir()
    (shared / "link").symlink_to(outside)
    (shared / "inner").mkdir()
    (shared / "inner/_unfinished").symlink_to(outside)
    client.allow_location(shared, own.parents[1], team=name)
    with pytest.raises(medoid.Forbidden, match="may write"):
        team.submit_export(name, shared / "out")
    client.allow_location(shared, own.parents[1], team=name, write=True)
    for folder in outside, f"{shared}/../shared-not", shared / "link", shared / "link/out", own:
        with pytest.raises(medoid.Forbidden):
            team.export(name, folder, write_by="nodes")
    with pytest.raises(medoid.BadRequest, match="cannot write"):
        team.export(name, shared / "inner", write_by="nodes")
    assert not os.listdir(outside) and not own.exists()
    assert not team.export(name, shared / "link").transfer
    shared.chmod(0o770)
    assert team.export(name, shared / "out").transfer
    assert {path.stat().st_mode & 0o777 for path in (shared / "out").iterdir()} == {0o660}


@pytest.mark.parametrize(
    ("umask", "user", "around", "modes"),
    [
        (0o077, "the nodes'", 0o1777, (0o700, 0o600)),
        (0o027, "the nodes'", 0o1777, (0o770, 0o660)),
        (0o022, "the nodes'", 0o1777, (0o775, 0o664)),
        (0o027, "of their group", 0o2775, (0o770, 0o660)),
        (0o027, "another", 0o2775, (0o775, 0o664)),
        (0o022, "another", 0o2775, (0o775, 0o664)),
        (0o077, "another", 0o1777, None),
    ],
)
def test_the_files_are_as_private_as_the_users_umask(
    client, name, points, shared, monkeypatch, umask, user, around, modes
):
    shared.chmod(around)
    if user != "the nodes'":
        sent = {"uid": 4321, "umask": umask, "groups": [os.getegid()] * (user == "of their group")}
        monkeypatch.setattr("medoid.client.client.this_user", lambda: json.dumps(sent))
    earlier = os.umask(umask)
    try:
        assert bool(client.export(name, shared / "mine/out").transfer) == bool(modes)
    finally:
        os.umask(earlier)
    assert {path.stat().st_mode & 0o777 for path in shared.rglob("*")} == set(modes or (0o700, 0o600))


def test_a_running_export_holds_its_snapshot_and_its_folder(client, name, points, shared, go_on):
    assert client.submit_export(name, f"{shared}/").id == name
    for act in (
        lambda: client.submit_export(name, shared, columns=[]),
        lambda: client.export(name, shared, write_by="client"),
        lambda: points.delete_snapshot("v1"),
    ):
        with pytest.raises(medoid.Conflict, match=f"transfer {name}"):
            act()
    client.transfer(name).cancel()
    points.delete_snapshot("v1")
    assert client.export(name, shared, columns=[]).rows == ROWS


@pytest.mark.parametrize("cause", ["purged rows", "no location"])
def test_a_purge_or_a_revocation_stops_it(client, name, points, shared, go_on, cause):
    if cause == "no location":
        client.revoke_location(shared, team="admin")
    else:
        client._transport.call("POST", f"/v1/collections/{name}/deletes", message={"ids": [1], "purge": True})
        eventually(lambda: not points.snapshots())
    go_on()
    with pytest.raises(medoid.BadRequest, match=cause):
        client.transfer(name).wait()
    assert not os.listdir(shared)


@pytest.mark.parametrize("kind", ["folder", "bucket"])
def test_a_discarded_export_leaves_no_rows_and_spares_any_other(client, name, points, shared, tmp_path, kind):
    client.export(name, shared)
    first = min(shared.iterdir())
    own = Contents(name, points.schema, stamp_in(pq.read_schema(first)), len(os.listdir(shared)), 0, True)
    other = replace(own, stamp=replace(own.stamp, digest="another"))

    def place(contents):
        path = str(tmp_path / "half")
        return Folder(path, contents) if kind == "folder" else Bucket(path, contents, LocalFileSystem(), path)

    place(own).begin()
    place(own).add(0, lambda file: file.write(first.read_bytes()))
    with contextlib.suppress(medoid.Conflict):
        place(other).discard()
    assert len(list((tmp_path / "half").rglob("part-*"))) == 1
    place(own).discard()
    assert not list((tmp_path / "half").rglob("part-*"))


def test_a_purge_has_the_nodes_delete_the_files_so_far(cluster, client, name, points, shared, go_on):
    async def request():
        async with coordinator(cluster) as data:
            return msgspec.json.decode(
                await data.blobs.read(transfer_blob(name, "request")), type=ExportRequest
            )

    begun = Folder(str(shared), asyncio.run(request()).contents)
    begun.begin()
    begun.add(0, lambda file: file.write(b"the purged row"))
    call, path = client._transport.call, f"/v1/collections/{name}"
    (purge,) = call("POST", f"{path}/deletes", message={"ids": [1], "purge": True})["purges"]
    eventually(lambda: not points.snapshots())
    go_on()
    with pytest.raises(medoid.NotFound, match="purged rows"):
        client.transfer(name).wait()
    assert not os.listdir(shared)
    eventually(lambda: call("GET", f"{path}/purges/{purge['purge']}")["state"] == "done", 300, "the purge")
    with pytest.raises(medoid.NotFound, match="purged rows"):
        client.transfer(name).wait()


@pytest.mark.real
def test_a_detached_export_outlives_its_driver_and_a_node(cluster, client, name, shared):
    collection = client.create_collection(name, 5, partitions=1000)
    collection.insert(IDS, X)
    transfer = client.transfer(cli("export", name, shared, "--detach").out.strip())
    eventually(lambda: next(shared.rglob("part-*"), None))
    try:
        cluster.pause("node")
        cluster.kill(cluster.slots("node")[0].name)
        cluster.restart("coordinator")
        cluster.resume("node")
        ended = cli_json("transfers", "wait", transfer.id)
    finally:
        cluster.resume("node")
        cluster.up()
    assert (ended["rows"], ended["resumed"], len(os.listdir(shared))) == (ROWS, 0, 1000)
    assert np.array_equal(to_matrix(pq.read_table(shared).sort_by("id")["vector"]), X)


@WRITERS
def test_a_folder_is_taken_over_only_once_its_transfer_has_ended(cluster, client, name, shared, go_on, by):
    folder = shared / "out"
    running = Steps(lambda contents: Folder(str(folder), contents, run=name), 0)
    running.write(running.destination.begin())
    second = client if by == "nodes" else team_client(cluster, "read")
    with pytest.raises(medoid.Conflict, match="another export is writing"):
        second.export(name, folder, snapshot="v1", write_by=by)
    assert len(list(folder.glob("_unfinished/*.parquet"))) == 3
    client.transfer(name).cancel()
    assert second.export(name, folder, snapshot="v1", write_by=by).rows == len(pq.read_table(folder)) == ROWS


@pytest.mark.parametrize("choice", [{"where": "day < 5"}, {"where": "text = '3'"}, {"columns": "day"}])
def test_a_check_notices_a_file_that_its_neighbour_has_replaced(client, name, points, tmp_path, choice):
    client.export(name, tmp_path, **choice)
    least, *_, most = sorted(tmp_path.iterdir(), key=lambda path: pq.read_metadata(path).num_rows)
    shutil.copy(least, most)
    with pytest.raises(medoid.Conflict, match=most.name):
        client.export(name, tmp_path, **choice)


@WRITERS
def test_a_file_url_is_decoded_once(client, name, points, tmp_path, by):
    (place := tmp_path / "our data").mkdir()
    client.allow_location(place.as_uri(), team="admin", write=True)
    client.export(name, url := (place / "é %20").as_uri(), write_by=by)
    assert os.listdir(tmp_path) == ["our data"] and os.listdir(place) == ["é %20"]
    assert client.import_files(f"{name}-2", url, read_by=by).rows == ROWS
    with pytest.raises(medoid.BadRequest, match="NUL"):
        client.export(name, f"{url}%00")


@WRITERS
def test_a_check_notices_an_empty_neighbour_among_files_of_0_5(client, name, points, shared, by, monkeypatch):
    one = min(column(client.collection(name)))
    with monkeypatch.context() as patch:
        patch.setattr("medoid.exporting.parts._PARTITION", b"unknown")
        client.export(name, shared, where=f"id = {one!r}", write_by="client")
    assert client.export(name, shared, where=f"id = {one!r}", write_by=by).resumed == 1
    empty, *_, full = sorted(shared.iterdir(), key=lambda path: pq.read_metadata(path).num_rows)
    shutil.copy(empty, full)
    with pytest.raises(medoid.Conflict, match=full.name):
        client.export(name, shared, where=f"id = {one!r}", write_by=by)
