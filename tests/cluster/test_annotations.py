"""A job with annotations gives what it would if their columns were attributes."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from tests.client.helpers import cli, cli_json, refusal
from tests.support.cluster import team_client
from tests.support.copies import with_copies
from tests.support.importing import left_unfinished

pytestmark = pytest.mark.simulated

COUNT = 1_200
VECTORS, ROWS = with_copies(COUNT, 8)[0], np.arange(COUNT)
SCORES = [None if row % 5 == 0 else row % 7 + 0.5 for row in range(COUNT)]
SCORED = [row for row in range(COUNT) if row % 5]


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@pytest.fixture
def rows(client, name, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    rows = client.create_collection(name, 8, partitions=3)
    rows.insert(ROWS, VECTORS, n=ROWS)
    return rows


def entries(annotation):
    table = pa.concat_tables(annotation.read_rows(annotation.snapshot().name))
    return table.rename_columns({"$id": "id"}).sort_by("id").to_pylist()


def test_another_team_imports_columns_and_filters_weights_and_balances_by_them(cluster, rows, name, client):
    labels = [None if score is None else "abc"[row % 3] for row, score in enumerate(SCORES)]
    table = pa.table({"id": ROWS, "score": SCORES}).take(SCORED)
    pq.write_table(pa.concat_tables([table, pa.table({"id": [-1], "score": [9.0]})]), "scores.parquet")
    with open("labels.csv", "w") as file:
        file.write("key,label\n" + "".join(f"{row},{labels[row]}\n" for row in SCORED))
    other = team_client(cluster)
    assert other.import_files("scores", "scores.parquet", annotates=name).rows == len(SCORED) + 1
    cli("import", "labels", "labels.csv", "--annotates", name, "--id-column", "key")

    here = medoid.Points(VECTORS, attributes={"n": ROWS, "score": SCORES, "label": labels}, partitions=3)
    for options in (
        {"where": "score > 2 and n > 9", "weight": "score", "columns": ["label", "n", "score"]},
        {"where": "score is null", "given_where": "label = 'a' and n < 30"},
        {"balance": "label"},
    ):
        found, right = rows.select(12, with_=["scores", "labels"], **options), here.select(12, **options)
        assert (found.ids, found.value, found.columns) == (right.ids, right.value, right.columns)
    assert cli_json("describe", name, "--with", "scores")["attributes"]["score"]["nulls"] == COUNT // 5

    cli("export", "scores", "exported")
    assert cli_json("export", "scores", "exported")["resumed"] == len(SCORED) + 1
    cli("import", "again", "exported", "--annotates", name)
    assert client.collection("again").snapshot().digest == found.reads[0].digest
    with pytest.raises(medoid.Forbidden):
        other.collection("labels").insert([1], label=["x"])


def test_a_result_records_the_entries_that_it_read_and_can_be_repeated(cluster, rows, name):
    marks = rows.annotate("marks")
    marks.insert(ROWS[:99], good=True)
    job = rows.submit(5, with_="marks", where="good")
    first = job.wait()
    job.keep()
    http = cluster.transport()
    http.call("POST", "/v1/collections/marks/rows", message={"rows": [{"id": first.ids[0], "good": False}]})
    marks.delete(first.ids[1:2])
    assert rows.select(5, with_="marks", where="good").points == 97

    request = {"collection": name, "k": 5, "where": "good", "with": f"marks@{first.reads[0].snapshot}"}
    again = cluster.client().job(http.call("POST", "/v1/jobs", message=request | {"recompute": True})["job"])
    assert (again.wait().ids, again.wait().reads) == (first.ids, first.reads)
    assert job.wait(columns=["good"]).columns == {"good": [True] * 5}
    assert sum(map(len, job.assignments())) == 99
    assert "is kept" in refusal("collection", "drop", "marks")
    with pytest.raises(medoid.BadRequest, match="an annotation's"):
        rows.submit(5, with_="marks", columns=["good"]).keep()


def test_a_name_that_two_have_must_say_whose_it_is(rows, name):
    rows.annotate("newer").insert(pa.table({"id": ROWS, "n": [f"text {row}" for row in ROWS]}))
    assert "'newer.n'" in refusal("select", name, "-k", 1, "--with", "newer", "--weight", "n")
    found = rows.select(1, with_="newer", where=f"{name}.n = 7", columns=["newer.n"])
    assert (found.ids, found.columns) == ([7], {"newer.n": ["text 7"]})


def test_any_column_may_be_called_by_its_collections_name(rows, name, tmp_path):
    rows.annotate("spelt").insert(pa.table({"id": ROWS, "score": ROWS % 3, "group": ROWS % 2}))
    short = {"where": "score > 0 and n < 99", "weight": "score", "balance": "group", "columns": ["score"]}
    long = {"where": f"spelt.score > 0 and {name}.n < 99", "weight": "spelt.score", "balance": "spelt.group"}
    one, other = rows.select(4, with_="spelt", **short), rows.select(4, with_="spelt", **short | long)
    assert (one.ids, one.value) == (other.ids, other.value)
    assert rows.dedup(0.95, with_="spelt", prefer="spelt.score", recompute=True).points == COUNT
    said = cli("export", name, tmp_path / "out", "--with", "spelt", "--where", "spelt.score = 1").out
    assert f"exported {COUNT // 3} rows" in said and "digest" not in said


@pytest.mark.parametrize(("points", "marked"), [(COUNT, 150), (150, COUNT)])
def test_either_side_may_have_split_its_partitions(client, name, points, marked):
    rows = client.create_collection(name, 8, id_type="string", partitions=3, split_at=100)
    marks, ids = rows.annotate(f"{name}-marks"), [f"row {row}" for row in ROWS]
    rows.insert(ids[:points], VECTORS[:points])
    marks.insert(ids[:marked], text=ids[:marked])
    found = rows.select(COUNT, with_=marks.name, where="text is not null", columns=["text"])
    assert sorted(found.ids) == sorted(ids[:150]) and found.columns["text"] == found.ids
    assert {rows.refresh().partitions, marks.refresh().partitions} == {3, 12}


def test_jobs_hand_their_verdicts_on_as_annotations(rows, name, client):
    np.save("test.npy", VECTORS[:9])
    cli("match", name, "--against", "test.npy", "--above", 0.95, "--save-as", "leaks", "--out", "leaks.jsonl")
    with open("leaks.jsonl") as file:
        leaks = sorted(map(json.loads, file), key=lambda row: row["id"])
    assert entries(client.collection("leaks")) == leaks
    unique = rows.dedup(0.95, with_="leaks", where="nearest is null", save_as="unique")
    assert unique.points == COUNT - len(leaks)
    assert entries(client.collection("unique")) == unique.to_arrow().sort_by("id").to_pylist()

    job = rows.submit(10, with_="unique", where="kept", save_as="january")
    picks, assigned = job.wait().ids, pa.concat_tables(job.assignments()).sort_by("id").to_pylist()
    assert entries(client.collection("january")) == [row | {"kept": row["id"] in picks} for row in assigned]
    more = cli_json(
        "select", name, "-k", 5, "--with", "january", "--given-where", "kept", "--save-as", "both"
    )
    assert more["ids"] == rows.select(5, given=picks).ids
    assert {row["id"] for row in entries(client.collection("both")) if row["kept"]} == {*picks, *more["ids"]}

    rows.match(-VECTORS[:1], above=1, save_as="none")
    assert rows.select(1, with_="none", where="nearest is null").points == COUNT


def test_what_cannot_work_is_refused_and_leaves_nothing(cluster, rows, name, client):
    own, select = rows.annotate("own"), ("select", name, "-k", 1)
    client.create_collection("other", 8).annotate("others")
    pq.write_table(pa.table({"score": [1]}), "no-ids.parquet")
    pq.write_table(pa.table({"id": [1], "score": [1]}), "one.parquet")
    for command, cause in {
        (*select, "--with", "others"): "no annotation of",
        (*select, "--with", "own", "--with", "own"): "more than once",
        (*select, "--with", "own@v9"): "no snapshot",
        (*select, "--save-as", "own"): "exists already",
        (*select, "--given-where", "n < 0"): "matches no row",
        ("select", "own", "-k", 1): "is an annotation",
        ("select", "--from", "one.parquet", "-k", 1, "--with", "own"): "live on a cluster",
        ("import", "new", "no-ids.parquet", "--annotates", name): "no ID column",
        ("import", "new", "one.parquet", "--annotates", "own"): "itself an annotation",
        ("import", "new", "one.parquet", "--annotates", name, "--partitions", 9): "partitions",
        ("import", "others", "one.parquet", "--annotates", name): "no annotation of",
    }.items():
        assert cause in refusal(*command)
    assert "new" not in [each.name for each in client.collections()]
    with pytest.raises(medoid.BadRequest, match="no vectors"):
        own.insert([1], VECTORS[:1])
    with pytest.raises(medoid.Forbidden, match="role write"):
        team_client(cluster, "read").collection(name).dedup(0.9, save_as="new")


def test_an_earlier_collections_annotation_takes_no_entries_for_a_later_one(rows, name, client):
    pq.write_table(pa.table({"id": [1], "score": [1]}), "one.parquet")
    stale = rows.annotate("stale")
    rows.drop()
    client.create_collection(name, 8)
    assert "an earlier collection" in refusal("import", "stale", "one.parquet", "--annotates", name)
    assert stale.snapshot().rows == 0


def test_a_job_joins_no_entry_of_an_unfinished_import(client, name, tmp_path):
    (rows := client.create_collection(name, 2)).insert([1, 2], np.eye(2, dtype="f4"))
    rows.annotate(leaks := name + ".leaks").insert([1], leak=True)
    (file := tmp_path / "leaks.csv").write_text("id,leak\n1,false\n2,true\n")
    with left_unfinished():
        client.import_files(leaks, file)
    assert rows.select(2, with_=leaks, where="leak = true").ids == [1]
