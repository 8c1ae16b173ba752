"""`dedup`, `downsample` and `match` on a cluster, through the command line, Python and HTTP."""

import json
import pickle

import numpy as np
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.catalog.data import BLOBS, PINS
from medoid.client import streams
from tests.client.helpers import cli, cli_json, refusal, write_parquet
from tests.support.cluster import team_client
from tests.support.copies import assert_assigns, assert_covers, with_copies
from tests.support.purging import Crowd, scan

pytestmark = pytest.mark.simulated

VECTORS, OTHERS = np.split(with_copies(40_300, 16)[0], [40_000])
SCORES = {"score": np.arange(len(VECTORS)) % 97}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=4, coordinators=2)


@pytest.fixture(scope="module")
def rows(cluster):
    rows = cluster.client().create_collection("rows", 16, partitions=5)
    rows.insert(range(len(VECTORS)), VECTORS, **SCORES)
    return rows


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch, client):
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize("options", [{}, {"prefer": "score", "where": "score > 3", "seed": 5}])
def test_dedup_gives_the_same_bits_as_in_process(rows, options):
    found, here = rows.dedup(0.95, **options), medoid.dedup(VECTORS, 0.95, attributes=SCORES, **options)
    assert found.to_arrow().equals(here.to_arrow())
    assert (found.kept, found.copies_left_estimate) == (here.kept, here.copies_left_estimate)
    assert pickle.loads(pickle.dumps(found)).ids == here.ids


def test_downsample_gives_the_same_bits_through_every_interface(rows, cluster, tmp_path):
    here = medoid.downsample(VECTORS, 0.3)
    told = cli_json("downsample", "rows", "--keep", "30%", "--out", "all.parquet", "--save-as", "third")
    assert len(assert_assigns(table := pq.read_table("all.parquet"), VECTORS)) == told["kept"] == 12_000
    assert table.equals(here.to_arrow()) and table.equals(rows.downsample(12_000).to_arrow())
    assert (told["assigned_value"], told["value_estimate"]) == (here.assigned_value, here.value_estimate)
    job = cluster.transport().call("POST", "/v1/jobs/downsample", message={"collection": "rows", "keep": 0.3})
    assert cluster.client().job(job["job"]).wait().ids == here.ids
    said = cli("downsample", "--from", write_parquet(tmp_path / "rows.parquet", VECTORS), "--keep", 12_000)
    assert said.out.split() == list(map(str, here.ids))
    assert set(rows.downsample("50%", with_="third", where="kept").ids) < set(here.ids)
    assert "use select" in refusal("downsample", "rows", "--keep", 3)


def test_dedup_from_the_command_line(rows, tmp_path):
    told = cli_json("dedup", "rows", "--threshold", 0.95, "--out", "all.parquet")
    kept = assert_covers(pq.read_table("all.parquet"), VECTORS, 0.95)
    assert (told["points"], told["kept"], told["rounds"]) == (len(VECTORS), len(kept), 3)
    file = write_parquet(tmp_path / "rows.parquet", VECTORS)
    for command in ("dedup", "--from", file, "--threshold", 0.95), ("jobs", "result", told["job"]):
        assert cli(*command).out.split() == list(map(str, kept))
    assert "threshold=0.95" in cli("jobs", "list").out and "settle" in cli("jobs", "show", told["job"]).out
    assert "also an input" in refusal("dedup", "--from", file, "--threshold", 0.9, "--out", file)
    assert "filter it first" in refusal("delete", "rows", "--ids", "all.parquet")
    assert "cannot be kept" in refusal("jobs", "keep", told["job"])
    assert "no report" in refusal("report", told["job"])


def test_a_reader_matches_against_a_file_in_pieces_or_a_collection(cluster, rows, client, monkeypatch):
    monkeypatch.setattr(streams, "PIECE_BYTES", 5_000)
    np.save("test.npy", OTHERS)
    client.create_collection("test", 16, partitions=3).insert(range(len(OTHERS)), OTHERS)
    reader, here = team_client(cluster, "read").collection("rows"), medoid.match(VECTORS, OTHERS, above=0.95)
    for against in "test.npy", "test", OTHERS:
        assert reader.match(against, above=0.95).to_arrow().equals(here.to_arrow())
    told = cli_json("match", "rows", "--against", "test", "--top", 7, "--out", "top.csv")
    assert (told["rows"], told["reads"][0]["digest"]) == (7, client.collection("test").snapshot().digest)
    assert rows.score("top.csv").ids == medoid.match(VECTORS, OTHERS, top=7).ids
    assert "no file" in refusal("match", "rows", "--against", "tset", "--top", 7)
    assert not scan(cluster, PINS) and not [each for each in scan(cluster, BLOBS) if "/against" in each.key]


@pytest.mark.real
def test_a_match_over_http_outlives_its_coordinator_and_a_node(cluster, rows):
    def send(piece, row):
        message = {"rows": [{"id": f"copy of {row}", "vector": VECTORS[row].tolist()}]}
        http.call("POST", f"{path}/against", query={"piece": piece}, message=message)

    http = cluster.transport()
    job = http.call("POST", "/v1/jobs/match", message={"collection": "rows", "against_pieces": 2, "above": 1})
    path = f"/v1/jobs/{job['job']}"
    send(0, 5), send(0, 5)
    with pytest.raises(medoid.Conflict, match="with other rows"):
        send(0, 6)
    cluster.kill("coordinator", "node-1")
    cluster.start("coordinator")
    send(1, 8)
    assert http.call("GET", path, query={"wait": 120})["state"] == "done"
    lines = map(json.loads, http.request("GET", f"{path}/rows").data.splitlines())
    assert {line["id"]: line["nearest"] for line in lines} == {5: "copy of 5", 8: "copy of 8"}
    assert http.call("GET", f"{path}/result")["rows"] == 2
    with pytest.raises(medoid.Forbidden):
        team_client(cluster).job(job["job"])
    cluster.up()


def test_a_purge_erases_the_verdicts_that_name_its_rows_even_those_of_another_collection(cluster, steward):
    ours, theirs = Crowd(cluster), Crowd(cluster)
    spared = [ours.points.dedup(0.5), ours.points.match(theirs.name, above=0)]
    theirs.write([late := f"{theirs.name}-late"])
    doomed = [theirs.points.dedup(0.5), ours.points.match(theirs.name, above=0)]
    before = [each.to_arrow() for each in spared]
    theirs.purge([late])
    steward.until()
    assert not theirs.left_of([late])
    assert [each.to_arrow() for each in spared] == before
    for each in doomed:
        with pytest.raises(medoid.NotFound, match="erased by a purge"):
            each.to_arrow()
