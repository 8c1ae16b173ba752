"""No option is passed over, and a filter means the same, in the command line, Python and HTTP."""

import json
import os
from datetime import UTC, datetime
from decimal import Decimal

import click
import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import urllib3

import medoid
from medoid.cli.main import medoid as program
from medoid.rows.batches import from_arrays
from tests.client.helpers import cli, cli_json, refusal, table_of, write_parquet

pytestmark = pytest.mark.simulated

DATA = np.random.default_rng(0).normal(size=(40, 8)).astype(np.float32)
SCORES = np.array([0.1, 0.3, 0.7, 0.9] * 10, np.float32)
TYPED = {
    "score": SCORES,
    "wide": SCORES.astype(np.float64),
    "price": pa.array([Decimal("0.35"), Decimal("0.57")] * 20, pa.decimal128(10, 2)),
    "at": [datetime(2024, 3, 1, hour, tzinfo=UTC) for hour in (8, 9, 10, 11)] * 10,
}
COUNTS = {
    "score >= 0.7": 20,
    "score in (0.3, 0.9)": 20,
    "wide >= 0.7": 10,
    "price <= 0.35": 20,
    "at <= '2024-03-01 10:00+01:00'": 20,
}


@pytest.fixture
def rows(tmp_path):
    return write_parquet(tmp_path / "rows.parquet", DATA, **TYPED)


@pytest.fixture
def collection(client, name, rows):
    client.import_files(name, rows, partitions=2)
    return client.collection(name)


@pytest.fixture
def http(cluster):
    """Sends the very text that it is given."""
    transport = cluster.transport()
    token = cluster.run("token", "create", "--team", "raw", "--role", "admin").stdout.strip()

    def send(method, path, body=None):
        headers = {"Authorization": f"Bearer {token}"}
        return urllib3.request(method, transport.urls[0] + path, timeout=120, body=body, headers=headers)

    return send


def listing(folder, name, ids):
    (folder / name).write_text("".join(f"{each}\n" for each in ids))
    return folder / name


def test_a_filter_means_the_same_however_the_rows_came(client, name, rows, collection):
    inserted = client.create_collection(f"{name}-inserted", 8, attributes={"score": "float64"})
    inserted.insert(range(40), DATA, **TYPED)
    client.copy_collection(name, f"{name}-copy")
    in_process = medoid.Points.read(rows), medoid.Points(DATA, attributes=TYPED)
    for source in (collection, inserted, client.collection(f"{name}-copy"), *in_process):
        assert {where: source.select(1, where=where).points for where in COUNTS} == COUNTS


def test_a_wider_write_makes_a_filter_ambiguous_but_leaves_snapshots_alone(collection, rows, tmp_path):
    collection.snapshot("narrow")
    collection.insert([40], DATA[:1], score=[0.7])
    later = write_parquet(tmp_path / "later.parquet", DATA[:1], [40], score=[0.7])
    for source in collection, medoid.Points.read([rows, later]), medoid.Points.read([later, rows]):
        with pytest.raises(medoid.BadRequest, match="::float"):
            source.select(1, where="score >= 0.7")
        assert source.select(1, where="score::float >= 0.7").points == 21
    assert collection.select(1, where="score >= 0.7", snapshot="narrow").points == 20


def test_floats_that_the_first_client_widened_are_not_taken_for_float64(client, name):
    collection = client.create_collection(name, 8)
    collection.send_rows(from_arrays(None, DATA, {"score": TYPED["wide"]}), {})
    with pytest.raises(medoid.BadRequest, match="::float"):
        collection.select(1, where="score >= 0.7")


def test_the_cell_that_made_a_column_text_is_named():
    with pytest.raises(medoid.BadRequest, match="#DIV/0!"):
        medoid.select(DATA[:3], 1, attributes={"score": ["0.5", "#DIV/0!", "1e-3"]}, where="score > 0.2")


def test_repeated_lists_and_filters_all_count(collection, name, rows, tmp_path, http):
    where = ["id < 5 or id > 29", "id != 30"]
    exclude = [listing(tmp_path, "x1.txt", [1, 2]), listing(tmp_path, "x2.txt", [2, 3])]
    given = [listing(tmp_path, "g1.txt", [31]), listing(tmp_path, "g2.txt", [32, 31])]
    expected = {0, 4, *range(33, 40)}
    pairs = [("--where", where), ("--exclude", exclude), ("--given", given)]
    words = [word for option, values in pairs for value in values for word in (option, value)]
    for target in (name,), ("--from", rows):
        assert set(cli_json("select", *target, "-k", 40, *words)["ids"]) == expected
    for source in collection, medoid.Points.read(rows):
        lists = {"exclude": [exclude[0], np.array([2, 3])], "given": (source.score([31]), [32])}
        assert set(source.select(40, where=where, **lists).ids) == expected
    asked = {"collection": name, "k": 40, "where": where, "exclude": [1, 2, 3], "given": [31, 32]}
    job = http("POST", "/v1/jobs", json.dumps(asked)).json()["job"]
    http("GET", f"/v1/jobs/{job}?wait=60")
    assert set(http("GET", f"/v1/jobs/{job}/result").json()["ids"]) == expected
    assert "cannot be read" in refusal(
        "select", name, "-k", 1, "--where", "id=1) or (id=2", "--where", "id>1"
    )


def test_a_list_from_a_pipe_also_holds_for_the_assignments(rows, tmp_path):
    reading, writing = os.pipe()
    with open(reading), open(writing, "w") as pipe:
        pipe.write("1\n2\n")
        pipe.close()
        out = tmp_path / "assignments.parquet"
        cli("select", "--from", rows, "-k", 2, "--exclude", f"/dev/fd/{reading}", "--assignments", out)
    assert len(pq.read_table(out)) == 38


def single_options(command, path=()):
    if isinstance(command, click.Group):
        context = click.Context(command)
        for name in command.list_commands(context):
            yield from single_options(command.get_command(context, name), (*path, name))
    for option in command.params:
        if isinstance(option, click.Option) and not (option.multiple or option.is_flag):
            yield path, option.opts[0]


def test_every_other_option_is_refused_if_repeated(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    found = list(single_options(program))
    assert len(found) > 60
    for path, option in found:
        # With --help, a command that took the repeat would still do nothing.
        assert f"{option} is given more than once" in refusal(*path, option, 1, option, 2, "--help")
    assert "--tls/--no-tls" in refusal("up", "--tls", "--no-tls", "--help")


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (["--threshold", 0.5], "belongs to the coverage"),
        (["--objective", "coverage", "--gamma", 1], "belongs to the rbf"),
        (["--columns", "score", "--out", "ids.txt"], "--columns would go nowhere"),
        (["--partitions", 2, "--expected-rows", 10**9], "--expected-rows"),
        (["--detach"], "needs a cluster"),
        (["--given", ""], "medoid: "),
        (["--out", ""], "medoid: "),
        (["--report", ""], "medoid: "),
        (["--assignments", ""], "medoid: "),
    ],
)
def test_an_option_that_would_do_nothing_is_refused(rows, words, cause, monkeypatch):
    monkeypatch.chdir(rows.parent)
    assert cause in refusal("select", "--from", rows, "-k", 1, *words)


def test_options_of_other_commands_are_refused_or_named(collection, name, rows, tmp_path):
    assert "only with --from" in refusal("select", name, "-k", 1, "--id-column", "id")
    assert "cannot change" in refusal("import", name, rows, "--expected-rows", 10**9)
    ids = listing(tmp_path, "ids.txt", [1])
    assert "--seed steers only the picking" in cli("score", name, "--ids", ids, "--seed", 3).err
    target = ["--represent-ids", ids, "--candidates", "true"]
    assert "--routing changes nothing" in cli("select", name, "-k", 1, *target, "--routing", "hash").err
    assert "--routing" not in cli("select", name, "-k", 1, "--routing", "hash").err


def test_python_takes_no_argument_that_it_would_pass_over(collection):
    points = medoid.Points(DATA)
    calls = [
        lambda: collection.select(2, ids=[1]),
        lambda: collection.score([1], k=2),
        lambda: collection.select(2, treshold=0.5),
        lambda: points.select(2, ids=[1]),
        lambda: points.score([1], k=2),
        lambda: points.select(2, snapshot="v1"),
        lambda: points.select(2, where=["id > 1", 5]),
        lambda: points.assignments([1], k=2),
        lambda: medoid.select(DATA, 2, id_column="key"),
        lambda: medoid.select(table_of(DATA), 2, attributes={"a": 1}),
        lambda: medoid.Client(ca_file="ca.pem"),
    ]
    for call in calls:
        with pytest.raises(medoid.BadRequest):
            call()


def test_python_takes_one_attribute_by_its_name_and_says_where_a_path_goes(tmp_path):
    pq.write_table(
        pa.table({"vector": list(DATA), "ab": SCORES, "a": SCORES, "b": SCORES}), tmp_path / "a.pq"
    )
    assert list(medoid.Points.read(tmp_path / "a.pq", attributes="ab").schema.attributes) == ["ab"]
    with pytest.raises(medoid.BadRequest, match=r"Points\.read"):
        medoid.select(tmp_path / "a.pq", 3)


def test_http_takes_nothing_that_it_would_pass_over(collection, name, http):
    one, row = f"/v1/collections/{name}", '"id": 1, "vector": [1, 0, 0, 0, 0, 0, 0, 0]'
    job = f'"collection": "{name}", "k": 2'
    cases = [
        (
            "POST",
            "/v1/jobs",
            f'{{{job}, "exclude": [1], "exclude": [2]}}',
            "'exclude' is given more than once",
        ),
        ("POST", "/v1/jobs", f' {{{job}, "\\u006b": 3}}', "'k' is given more than once"),
        ("POST", "/v1/jobs", f'{{{job}, "ids": [1]}}', "not both"),
        ("POST", "/v1/jobs", f'{{{job}, "exlude": [1]}}', "exlude"),
        ("POST", "/v1/jobs?where=false", f"{{{job}}}", "no query parameter"),
        (
            "POST",
            "/v1/collections",
            '{"name": "x", "dim": 1, "attributes": {"a": "bool", "a": "date"}}',
            "'a'",
        ),
        (
            "POST",
            f"{one}/rows",
            f'{{"rows": [{{{row}}}, {{{row}, "id": 2}}]}}',
            "'id' is given more than once",
        ),
        ("POST", f"{one}/rows?id_column=key", f'{{"rows": [{{{row}, "key": 5}}]}}', "only to Arrow"),
        ("POST", f"{one}/deletes?id_column=key", '{"ids": [1]}', "only to Arrow"),
        ("GET", f"{one}/describe?snapshot=a&snapshot=b", None, "'snapshot' is given more than once"),
        ("GET", f"{one}/describe", '{"snapshot": "a"}', "no body"),
        ("DELETE", one, '{"uid": "another"}', "no body"),
    ]
    for method, path, body, cause in cases:
        reply = http(method, path, body)
        assert (reply.status, cause in reply.json()["error"]) == (400, True), (path, body, reply.data)
    assert collection.describe().rows == 40


def test_no_route_takes_an_unknown_parameter_or_key(http):
    described = http("GET", "/openapi.json").json()
    for path, operations in described["paths"].items():
        for method, operation in operations.items():
            body = "{}" if "requestBody" in operation else None
            reply = http(method.upper(), path.replace("{", "").replace("}", "") + "?nonsense=1", body)
            assert (reply.status, "nonsense" in reply.json()["error"]) == (400, True), (method, path)
            if body:
                schema = operation["requestBody"]["content"]["application/json"]["schema"]
                if "$ref" in schema:  # a backup is no message
                    found = described["components"]["schemas"][schema["$ref"].rpartition("/")[2]]
                    assert found["additionalProperties"] is False, path


def test_origins_leave_the_digest_as_it_was():
    narrow, wide = (medoid.Points(DATA, attributes={"score": TYPED[name]}) for name in ("score", "wide"))
    assert (
        narrow.schema != wide.schema == msgspec.structs.replace(narrow.schema, origins={"score": "float64"})
    )
    assert narrow.select(1).snapshot_digest == wide.select(1).snapshot_digest
