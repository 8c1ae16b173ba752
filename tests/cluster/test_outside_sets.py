"""Outside sets on a cluster, through the command line, Python and HTTP, and beside purges."""

import numpy as np
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.catalog.data import BLOBS, PINS
from medoid.client import streams
from tests.client.helpers import cli, cli_json, refusal, write_parquet
from tests.support.backups import back_up
from tests.support.cluster import team_client
from tests.support.outside import AVOIDED, COLUMNS, DIM, GIVEN, POOL, ROWS, TARGET, points
from tests.support.purging import Crowd, scan
from tests.support.stepping import Stepper

pytestmark = pytest.mark.simulated

SETS = {"represent_from": TARGET, "avoid_from": AVOIDED, "given_from": GIVEN}
PARTITIONS = 40


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@pytest.fixture(scope="module")
def rows(cluster):
    rows = cluster.client().create_collection("rows", DIM, vector_type="float16", partitions=PARTITIONS)
    rows.insert(range(ROWS), POOL, **COLUMNS)
    for role, vectors in SETS.items():
        other = cluster.client().create_collection(role, DIM, id_type="string", partitions=2)
        other.insert([f"x{row}" for row in range(len(vectors))], vectors)
        other.snapshot("v1")
    return rows


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch, client):
    monkeypatch.chdir(tmp_path)


def figures(result):
    return result.ids, result.gains, result.given_value, result.outside, result.random_value_estimate


def pieces(cluster):
    return [each for each in scan(cluster, BLOBS) if "/against" in each.key]


@pytest.mark.parametrize(
    ("roles", "options"),
    [
        (SETS, {"where": "half = 1", "avoid_threshold": 0.9}),
        (["given_from"], {}),
        (
            ["given_from", "avoid_from"],
            {"objective": "coverage", "threshold": "auto", "avoid_threshold": 0.9},
        ),
        (["represent_from"], {"min_gain": 2.0}),
    ],
)
def test_a_reader_gets_the_same_bits_as_in_process(cluster, rows, monkeypatch, roles, options):
    monkeypatch.setattr(streams, "PIECE_BYTES", 20_000)
    reader, arrays = team_client(cluster, "read").collection("rows"), {role: SETS[role] for role in roles}
    here = points(partitions=PARTITIONS).select(40, **arrays, **options)
    assert figures(reader.select(40, **arrays, **options)) == figures(here)
    named = reader.select(40, **{role: role for role in roles}, **options)
    assert figures(named) == figures(here)
    cited = {each.role: f"{each.collection}@{each.snapshot}" for each in named.reads}
    assert cited == {role: getattr(named.request, role) for role in roles} and not scan(cluster, PINS)


def test_the_command_line_with_files_and_what_a_finished_job_gives(cluster, rows, tmp_path):
    np.save("target.npy", TARGET), np.save("avoided.npy", AVOIDED), np.save("given.npy", GIVEN)
    common = "--represent-from", "target.npy", "--avoid-from", "avoided.npy", "--avoid-threshold", 0.9
    told = cli_json(
        "select", "rows", "-k", 9, *common, "--given-from", "given_from@v1", "--out", "picks.parquet"
    )
    file = write_parquet(tmp_path / "rows.parquet", POOL)
    own = "--from", file, "--partitions", PARTITIONS, "--given-from", "given.npy"
    here = cli_json("select", *own, "-k", 9, *common, "--assignments", "here.parquet")
    assert all(told[name] == here[name] for name in ("ids", "gains", "outside"))
    assert medoid.Result.read("picks.parquet").request.given_from == "given_from@v1"
    scored = cli_json("score", "rows", "--ids", "picks.parquet", *common, "--given-from", "given.npy")
    assert scored["gains"] == told["gains"]

    later = "jobs", "result", told["job"]
    assert cli_json(*later, "--columns", "half")["columns"] == {"half": [row % 2 for row in told["ids"]]}
    cli(*later, "--assignments", "there.parquet", "--report", "page.html")
    assert pq.read_table("there.parquet").equals(pq.read_table("here.parquet"))
    assert told["outside"]["given_from"] in (tmp_path / "page.html").read_text()
    cli("jobs", "keep", told["job"])
    again = cli_json(*later, "--columns", "half", "--assignments", "kept.parquet")
    assert again["gains"] == told["gains"] and again["columns"] == {"half": [row % 2 for row in told["ids"]]}
    assert pq.read_table("kept.parquet").equals(pq.read_table("here.parquet"))
    assert "also an input" in refusal("select", "rows", "-k", 9, *common, "--out", "target.npy")


def test_saved_picks_have_no_entry_for_an_outside_row(rows):
    result = rows.select(20, given_from=GIVEN, save_as="chosen")
    assert rows.select(20, with_="chosen", where="kept").points == 20
    nameless = rows.select(1, with_="chosen", where="representative is null").points
    assert nameless == ROWS - sum(result.represents) > 0


def test_a_refresh_inherits_a_collection_and_asks_for_sent_rows_again(rows):
    first = rows.select(9, represent_from="represent_from@v1", given_from=GIVEN)
    for earlier in first.job, first:
        with pytest.raises(medoid.BadRequest, match="had --given-from"):
            rows.select(refresh=earlier)
        assert figures(rows.select(refresh=earlier, given_from=GIVEN)) == figures(first)
    here = points().select(9, avoid_from=AVOIDED, avoid_threshold=0.9)
    again = points().select(refresh=here, avoid_from=POOL[here.ids])
    assert again.unchanged == 0 and len(again.ids) == 9


def test_refusals_leave_no_job(cluster, rows, client):
    client.create_collection("short", 3).insert([1], [[1.0, 2.0, 3.0]])
    for words, message in [
        (("--given-from", "short"), "vectors of --given-from have 3 numbers"),
        (("--given-from", "nothing"), "no file 'nothing', and no collection"),
        (("--given-from", "given_from@v9"), "v9"),
        (("--given-from", ""), "takes files"),
        (("--given-from", "given_from", "--id-column", "key"), "applies only to files"),
        (("--avoid-from", "avoid_from"), "go together"),
        (("--represent-from", "given_from", "--save-as", "picks"), "no row of the collection does"),
    ]:
        before = len(scan(cluster, BLOBS, "jobs/")), len(client.jobs())
        assert message in refusal("select", "rows", "-k", 5, *words)
        assert (len(scan(cluster, BLOBS, "jobs/")), len(client.jobs())) == before


def test_a_job_over_http_waits_for_its_rows_and_outlives_its_coordinator(cluster, rows):
    def send(piece, vectors, role="given_from"):
        message = {"rows": [{"id": row, "vector": each.tolist()} for row, each in enumerate(vectors)]}
        http.call("POST", f"{path}/against", query={"piece": piece, "role": role}, message=message)

    http, asked = cluster.transport(), {"collection": "rows", "k": 9, "represent_from": "represent_from@v1"}
    with pytest.raises(medoid.BadRequest, match="either a collection, or rows"):
        http.call("POST", "/v1/jobs", message=asked | {"pieces": {"represent_from": 1}})
    path = "/v1/jobs/" + http.call("POST", "/v1/jobs", message=asked | {"pieces": {"given_from": 2}})["job"]
    send(0, GIVEN[:10])
    with pytest.raises(medoid.BadRequest, match="takes 0 pieces of --avoid-from"):
        send(0, GIVEN, "avoid_from")
    cluster.restart("coordinator")
    send(1, GIVEN[10:])
    assert http.call("GET", path, query={"wait": 120})["state"] == "done"
    here = points(partitions=PARTITIONS).select(9, represent_from=TARGET, given_from=GIVEN)
    assert http.call("GET", f"{path}/result")["gains"] == here.gains
    send(1, GIVEN[10:])
    with pytest.raises(medoid.Conflict, match="with other rows"):
        send(1, GIVEN[:20])

    held = len(pieces(cluster))
    path = "/v1/jobs/" + http.call("POST", "/v1/jobs", message=asked | {"pieces": {"given_from": 2}})["job"]
    send(0, GIVEN)
    assert http.call("DELETE", path)["state"] == "cancelled" and len(pieces(cluster)) == held


@pytest.mark.parametrize("source", ["collection", "export", "own export", "dropped"])
def test_a_purge_of_an_outside_row_reaches_the_job(cluster, steward, client, tmp_path, source):
    ours, theirs = Crowd(cluster), Crowd(cluster)
    theirs = ours if source == "own export" else theirs
    spared = ours.points.select(3, represent_from=theirs.points)
    theirs.write([late := f"{theirs.name}-late"])
    client.export(theirs.name, tmp_path / "export")
    rows = tmp_path / "export" if "export" in source else theirs.points
    if source == "own export":  # so that the jobs' own snapshot stays
        ours.points.delete([late])
    doomed, kept = ours.points.select(3, represent_from=rows), spared
    if source == "dropped":  # a kept job would refuse that
        theirs.points.drop()
    else:
        client.job((kept := ours.points.select(3, represent_from=rows)).job).keep()
        back_up(cluster, tmp_path / "backup")
    state = theirs.purge([late])
    steward.until()
    assert state()["state"] == "done" and not theirs.left_of([late])
    assert [client.job(each.job).poll().state for each in (spared, doomed, kept)] == [
        "done",
        "refused",
        "done",
    ]
    assert client.job(kept.job).wait().ids == kept.ids
    if source != "dropped":
        cause = "since a purge" if "export" in source else "no longer repeatable"
        assert cause in refusal("jobs", "result", kept.job, "--columns", "note")


def test_a_full_quota_refuses_the_rows_and_keeps_none(cluster, rows, client):
    reader, held = team_client(cluster, "read", "small").collection("rows"), len(pieces(cluster))
    client.set_team("small", disk=1 << 20)
    Stepper(cluster).hand_back()  # only a steward's count refuses, and an earlier test may have its place
    cluster.up()  # the coordinator has been killed, so it knows the limit now
    client.create_collection("large", DIM).insert(
        range(20 * ROWS), many := np.tile(POOL.astype("f4"), (20, 1))
    )
    for source in many, "large":
        with pytest.raises(medoid.TooLarge, match="team 'small'"):
            reader.select(3, represent_from=source)
        assert len(pieces(cluster)) == held
