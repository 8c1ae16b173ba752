"""Against a real S3 server on loopback."""

import os
from contextlib import suppress
from functools import partial
from unittest import mock

import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import medoid
from medoid.exporting.bucket import Bucket
from tests.client.helpers import cli_json, refusal
from tests.support.exports import Steps
from tests.support.importing import column
from tests.support.lake import Iceberg, each_kind, points
from tests.support.stores import s3_server, write_points


@pytest.fixture(scope="module")
def s3(tmp_path_factory):
    with s3_server(tmp_path_factory.mktemp("s3")) as store:
        yield store


@pytest.fixture(scope="module")
def cluster(s3, start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


def test_a_growing_bucket_is_followed(cluster, client, name, s3, tmp_path):
    def upload(key, number):
        write_points(tmp_path / "file", range(100 * number, 100 * number + 100), seed=number)
        s3.put_file(tmp_path / "file", f"bucket/{key}")

    for number, key in enumerate(["rows/lang=en/0.parquet", "rows/lang=de/1.parquet", "rows-old/0.parquet"]):
        upload(key, number)
    client.allow_location("s3://bucket/rows", team="admin")
    for outside in "rows-old", "rows/../rows-old", "rows*/*.parquet":
        with pytest.raises(medoid.Forbidden):
            client.import_files(name, f"s3://bucket/{outside}", read_by="nodes")
    assert client.import_files(name, "s3://bucket/rows", read_by="nodes").rows == 200
    upload("rows/lang=de/2.parquet", 3)
    done = client.import_files(name, "s3://bucket/rows/*/*.parquet", skip_known=True, read_by="nodes")
    assert (done.rows, done.known_files) == (100, 2)

    by_client = "s3://bucket/rows", "--read-by", "client", "--skip-known"
    assert cluster.json("import", name, *by_client)["known_files"] == 3
    assert cluster.json("import", "again", *by_client)["rows"] == 300
    assert client.collection(name).snapshot().digest == client.collection("again").snapshot().digest


def test_the_client_writes_picks_and_assignments_to_urls(client, name, s3, tmp_path):
    write_points(tmp_path / "a.parquet", range(100))
    client.import_files(name, tmp_path)
    select = "select", name, "-k", 3, "--out"
    result = cli_json(*select, "s3://bucket/out/picks.txt", "--assignments", "s3://bucket/out/all.parquet")
    cli_json(*select, f"file://{tmp_path}/picks.txt")
    for picks in s3.cat_file("bucket/out/picks.txt"), (tmp_path / "picks.txt").read_bytes():
        assert list(map(int, picks.split())) == result["ids"]
    assert len(pq.read_table(s3.open("bucket/out/all.parquet"))) == 100
    assert len(s3.ls("bucket/out")) == 2
    said = refusal(*select, "unheard-of://me:hunter2@bucket/picks.txt")
    assert "cannot write" in said and "hunter2" not in said


@pytest.mark.parametrize("by", ["nodes", "client"])
def test_an_export_to_a_bucket_imports_to_the_same_digest(client, name, s3, tmp_path, by):
    write_points(tmp_path / "a.parquet", range(100), day=range(100))
    client.import_files(name, tmp_path, partitions=5)
    client.allow_location(f"s3://bucket/{by}", team="admin", write=True)
    done = cli_json("export", name, url := f"s3://bucket/{by}/all", "--write-by", by)
    assert len(s3.ls(url)) == 5 and client.export(name, url, write_by=by).resumed == 100
    client.import_files(f"{name}-2", url)
    assert client.collection(f"{name}-2").snapshot().digest == done["digest"]
    for taken in url, f"s3://bucket/{by}":
        with pytest.raises(medoid.Conflict, match="no part of this export"):
            client.export(name, taken, where="day < 7", write_by=by)
    with pytest.raises(medoid.BadRequest, match="matches no row"):
        client.export(name, f"{url}-not", where="day < 0", write_by=by)
    assert client.export(name, f"{url}-not", where="day < 7", write_by=by).rows == 7
    for outside in f"{by}-old", f"{by}/../old":
        with pytest.raises(medoid.Forbidden):
            client.submit_export(name, f"s3://bucket/{outside}")


def test_an_unfinished_export_in_a_bucket_is_neither_read_nor_mixed_with_another(s3):
    root = "bucket/late"
    first, again, other = (Steps(partial(Bucket, root, store=s3, root=root), seed) for seed in (0, 0, 1))
    first.destination.begin()
    first.write()
    with pytest.raises(ValueError, match="UNFINISHED"):
        pq.read_table(root, filesystem=s3)
    with pytest.raises(medoid.Conflict, match="points@v0 is unfinished"):
        other.run()
    first.write(meanwhile=again.run)
    first.run()
    assert len(s3.ls(root)) == 3 and first.is_in(pq.read_table(root, filesystem=s3))

    def replaced():
        s3.rm(root, recursive=True)
        return other.run()

    with mock.patch.object(first.destination, "_is_marked", replaced), pytest.raises(medoid.Conflict):
        first.write()  # it was paused just before its upload
    assert other.is_in(pq.read_table(root, filesystem=s3))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an upload cannot be called back")
def test_an_upload_that_outlasts_a_purges_sweeps_leaves_no_file(s3, name):
    root = f"bucket/{name}"
    slow, sweeper = (Steps(partial(Bucket, root, store=s3, root=root), 0) for _ in range(2))
    found, is_marked = slow.destination.begin(), slow.destination._is_marked

    def then_swept():
        was_marked = is_marked()
        sweeper.destination.discard(), sweeper.destination.discard()
        return was_marked

    with mock.patch.object(slow.destination, "_is_marked", then_swept), suppress(medoid.Conflict):
        slow.write(found)
    assert not [each for each in s3.ls(root, refresh=True) if "part-" in each]


@pytest.mark.parametrize("partitions", [2, 3])
def test_an_export_whose_marker_lands_late_leaves_the_other_one_whole(s3, name, partitions):
    root = f"bucket/{name}"
    other = Steps(partial(Bucket, root, store=s3, root=root), 1)
    late = Steps(
        lambda contents: Bucket(root, replace(contents, partitions=partitions), s3, root), 0
    ).destination
    create = late._create
    late._create = lambda *arguments: other.run() and create(*arguments)
    with pytest.raises(medoid.Conflict, match="no part of this export"):
        late.begin()
    assert len(s3.ls(root)) == 3 and other.is_in(pq.read_table(root, filesystem=s3))


def test_a_file_that_is_listed_and_named_is_read_once(s3, name, tmp_path):
    np.save(tmp_path / "a.npy", np.random.default_rng(0).normal(size=(40, 8)))
    s3.put_file(tmp_path / "a.npy", f"bucket/{name}/a.npy")
    assert (
        cli_json("select", "--from", f"s3://bucket/{name}", f"s3://bucket/{name}/a.npy", "-k", 2)["points"]
        == 40
    )


@pytest.mark.parametrize("given", ["s3://bucket/{}/a.parquet", "s3a://bucket/{}", "s3://bucket/{}/*.parquet"])
def test_an_input_in_a_bucket_is_not_written_over(s3, name, tmp_path, given):
    write_points(path := tmp_path / "a.parquet", range(40))
    s3.put_file(path, key := f"bucket/{name}/a.parquet")
    for out in f"s3://{key}", f"s3://bucket/{name}//a.parquet":
        assert "is also an input" in refusal("select", "--from", given.format(name), "-k", 2, "--out", out)
    assert s3.cat_file(key) == path.read_bytes()


@pytest.mark.parametrize("by", ["nodes", "client"])
def test_a_url_with_a_spare_slash_is_read_where_it_was_written(client, name, s3, tmp_path, by):
    write_points(tmp_path / "a.parquet", range(40))
    client.import_files(name, tmp_path)
    client.allow_location(f"s3://bucket/{name}", team="admin", write=True)
    client.export(name, url := f"s3://bucket/{name}//v1", write_by=by)
    assert client.import_files(f"{name}-2", url).rows == 40


@pytest.mark.parametrize("mark", "#?", ids=["hash", "query"])
def test_a_bad_row_deletes_only_its_own_id_whatever_the_folder_is_called(client, name, s3, tmp_path, mark):
    for version in range(2):
        for shard in range(2):
            vectors = np.random.default_rng([version, shard]).normal(size=(20, 8))
            vectors[7] *= (version, shard) != (1, 0)
            np.save(tmp_path / "a.npy", vectors)
            s3.put_file(tmp_path / "a.npy", f"bucket/{name}/run{mark}3/emb_{shard}.npy")
        pattern = f"s3://bucket/{name}/*/*.npy"
        client.import_files(name, pattern, id_from_path="p", replace=True, on_bad_row="skip")
    assert client.collection(name).snapshot().rows == 39


@each_kind
def test_a_table_in_a_bucket_is_followed(client, name, s3, kind):
    endpoint, key, secret = (
        os.environ[f"AWS_{each}"] for each in ("ENDPOINT_URL", "ACCESS_KEY_ID", "SECRET_ACCESS_KEY")
    )
    options = {"endpoint": endpoint, "allow_http": "true"}
    if kind is Iceberg:
        options = {"s3.endpoint": endpoint, "s3.access-key-id": key, "s3.secret-access-key": secret}
        options |= {"s3.region": "us-east-1", "py-io-impl": "pyiceberg.io.fsspec.FsspecFileIO"}
    table = kind(f"s3://bucket/{name}/t", points(range(10)), storage_options=options)
    client.allow_location(f"s3://bucket/{name}", team="admin")
    client.import_files(name, table.path, read_by="nodes")
    ways = [(given, by) for given in (lambda: table.path, table.open) for by in ("client", "nodes")]
    for row, (given, read_by) in enumerate(ways):
        table.delete(f"id = {row}")
        assert client.import_files(name, given(), read_by=read_by).deleted == 1
    assert sorted(column(client.collection(name))) == list(range(4, 10))
