"""`select --from` and `score --from`: what they print and write, and how they fail."""

import csv
import json
import os
import signal
import subprocess

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import medoid
from bench.corpus import Corpus
from medoid.cli.main import OPERATOR_COMMANDS, USER_COMMANDS
from medoid.client.writers import write_tables
from medoid.readers import read_ids
from tests.client.helpers import PROGRAM, cli, cli_json, refusal, write_ids, write_parquet

DATA = Corpus(2000, dim=16)
ENDINGS = ("parquet", "csv", "jsonl", "txt")


@pytest.fixture
def rows(tmp_path):
    return write_parquet(tmp_path / "rows.parquet", DATA[:], **DATA.attributes(np.arange(len(DATA))))


def test_results_go_to_stdout_and_progress_to_stderr(rows):
    expected = medoid.select(DATA[:], 7, seed=3, partitions=2)
    command = ("select", "--from", rows, "-k", 7, "--seed", 3, "--partitions", 2)
    ran = cli(*command)
    assert list(map(int, ran.out.split())) == expected.ids
    assert "round 1" in ran.err
    assert "round 2" in ran.err
    result = cli_json(*command)
    assert result.keys() >= {
        "job",
        "snapshot",
        "seconds",
        "represents",
        "request",
        "snapshot_digest",
        "algorithm",
    }
    assert [result[key] for key in ("seed", "k", "points", "rounds")] == [3, 7, 2000, 2]
    assert (result["ids"], result["gains"], result["value"]) == (expected.ids, expected.gains, expected.value)
    printed = csv.DictReader(cli(*command, "--columns", "day").out.splitlines())
    assert [int(row["id"]) for row in printed] == expected.ids


def test_several_paths_are_one_input(tmp_path):
    halves = [
        write_parquet(tmp_path / f"{n}.parquet", DATA[n : n + 1000], range(n, n + 1000)) for n in (0, 1000)
    ]
    assert cli_json("select", "--from", *halves, "-k", 5)["ids"] == medoid.select(DATA[:], 5).ids


def test_exclusions_that_match_nothing_are_pointed_out(tmp_path):
    rows = write_parquet(tmp_path / "rows.parquet", DATA[:3], ["020", "021", "022"])
    listed = write_ids(tmp_path / "eval.txt", ["20", "021"])
    ran = cli("select", "--from", rows, "-k", 3, "--exclude", listed, "--json")
    assert "--exclude matched 1 of its 2 IDs" in ran.err
    assert sorted(json.loads(ran.out)["ids"]) == ["020", "022"]

    command = ("select", "--from", rows, "-k", 3, "--exclude", write_ids(tmp_path / "other.txt", ["20"]))
    assert "no ID to exclude is in the snapshot" in refusal(*command)
    assert len(cli_json(*command, "--allow-unmatched-exclude")["ids"]) == 3


def test_bare_vectors_are_numbered(tmp_path):
    np.save(tmp_path / "x.npy", DATA[:])
    assert cli_json("select", "-k", 5, "--from", tmp_path / "x.npy")["ids"] == medoid.select(DATA[:], 5).ids


@pytest.mark.parametrize("ending", ENDINGS)
def test_any_out_file_is_a_list_of_ids(rows, tmp_path, ending):
    out = tmp_path / f"picks.{ending}"
    picked = cli_json("select", "--from", rows, "-k", 9, "--columns", "source,day", "--out", out)
    scored = cli_json("score", "--from", rows, "--ids", out)
    assert [scored[key] for key in ("ids", "gains", "value")] == [
        picked[key] for key in ("ids", "gains", "value")
    ]
    assert sorted(path.name for path in tmp_path.iterdir()) == [out.name, rows.name]


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    st.lists(st.text("=+-@'\",;\t\r\n 0a1.e東\\#\ufeff", min_size=1), unique=True), st.sampled_from(ENDINGS)
)
def test_any_id_comes_back_unchanged_or_is_refused(tmp_path_factory, ids, ending):
    path = tmp_path_factory.mktemp("ids") / f"ids.{ending}"
    try:
        write_tables(path, [pa.table({"id": pa.array(ids, pa.large_string()), "gain": [0.5] * len(ids)})])
    except medoid.BadRequest:
        assert ending == "txt"
        assert set("".join(ids)) & set("\r\n\ufeff")
        assert not list(path.parent.iterdir())
    else:
        assert read_ids(path, "string").to_pylist() == ids


def test_csv_holds_no_formula_and_jsonl_holds_the_exact_text(tmp_path):
    texts = ["=1+1", "@SUM(A1)", "-2", None]
    rows = write_parquet(tmp_path / "rows.parquet", DATA[:4], **{"=note": texts})
    for ending in ("csv", "jsonl"):
        cli("select", "--from", rows, "-k", 4, "--columns", "=note", "--out", tmp_path / f"picks.{ending}")
    cells = {row[3] for row in csv.reader((tmp_path / "picks.csv").read_text().splitlines())}
    assert cells == {"'=note", "'=1+1", "'@SUM(A1)", "'-2", ""}
    lines = map(json.loads, (tmp_path / "picks.jsonl").read_text().splitlines())
    assert {line["id"]: line["=note"] for line in lines} == dict(enumerate(texts))


@pytest.mark.parametrize(
    ("option", "name", "cause"),
    [
        ("--out", "missing/picks.csv", "No such file"),
        ("--out", "picks.xlsx", ".parquet"),
        ("--out", "folder.csv", "not a regular file"),
        ("--assignments", "all.txt", "only IDs"),
        ("--report", "missing/page.html", "No such file"),
    ],
)
def test_a_file_that_cannot_be_written_is_refused_before_any_work(tmp_path, option, name, cause):
    (tmp_path / "folder.csv").mkdir()
    assert cause in refusal(
        "select", "--from", tmp_path / "never-read.parquet", "-k", 1, option, tmp_path / name
    )


def test_a_failed_job_leaves_an_earlier_out_file_alone(rows, tmp_path):
    out = tmp_path / "picks.txt"
    out.write_text("kept")
    assert "matches no row" in refusal("select", "--from", rows, "-k", 1, "--where", "day < 0", "--out", out)
    assert out.read_text() == "kept"


def test_a_result_never_overwrites_its_own_input(rows, tmp_path):
    assert "also an input" in refusal("select", "--from", rows, "-k", 1, "--out", rows)
    first = tmp_path / "first.txt"
    cli("select", "--from", rows, "-k", 1, "--out", first)
    assert "also an input" in refusal("select", "--from", rows, "-k", 1, "--given", first, "--out", first)


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        ("-k 0", "k must be"),
        ("-k many", "not a valid integer"),
        ("", "-k"),
        ("-k 1 --gamma 2", "rbf"),
        ("-k 1 --where colour=1", "colour"),
        ("-k 1 --where source>3", "source"),
        ("-k 1 --columns url", "url"),
        ("-k 1 --weight source", "numbers"),
        ("-k 1 --given nowhere.txt", "nowhere.txt"),
        ("-k 1 --detach", "cluster"),
        ("-k 1 --timeout nan", "timeout"),
        ("-k 1 --nonsense", "--nonsense"),
    ],
)
def test_a_bad_request_exits_2_with_its_cause(rows, arguments, cause):
    assert cause in refusal("select", "--from", rows, *arguments.split())


def test_what_cannot_be_done_now_exits_3(rows, tmp_path, monkeypatch):
    assert "time-out" in refusal("select", "--from", rows, "-k", 1, "--timeout", 1e-9, code=3)
    monkeypatch.setenv("MEDOID_DIR", str(tmp_path))
    monkeypatch.delenv("MEDOID_URL", raising=False)
    assert "medoid up" in refusal("select", "images", "-k", 1, code=3)


@pytest.mark.parametrize("command", [*USER_COMMANDS, *OPERATOR_COMMANDS])
def test_every_command_has_help(command):
    assert cli(command, "--help").out.startswith(f"Usage: medoid {command}")
    assert f"  {command} " in cli("--help").out


def test_ids_may_come_through_a_pipe(rows):
    command = [PROGRAM, "score", "--from", rows, "--ids", "/dev/stdin", "--json"]
    assert json.loads(subprocess.check_output(command, input=b"5\n3\n"))["ids"] == [5, 3]


def test_a_closed_pipe_ends_quietly(rows):
    reading, writing = os.pipe()
    os.close(reading)
    ran = subprocess.run(
        [PROGRAM, "select", "--from", rows, "-k", "5"], stdout=writing, stderr=subprocess.PIPE
    )
    os.close(writing)
    assert ran.returncode == 141
    assert b"Error" not in ran.stderr


def test_ctrl_c_gives_one_plain_message(tmp_path):
    np.save(tmp_path / "x.npy", np.random.default_rng(0).random((200_000, 32), np.float32))
    command = [
        PROGRAM,
        "select",
        "--from",
        tmp_path / "x.npy",
        "-k",
        "50000",
        "--out",
        tmp_path / "picks.csv",
    ]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        process.stderr.readline()
        process.send_signal(signal.SIGINT)
        rest = process.stderr.read()
    assert process.returncode == 130
    assert rest.endswith("medoid: interrupted\n")
    assert "Traceback" not in rest
    assert [path.name for path in tmp_path.iterdir()] == ["x.npy"]


def test_npy_holds_integer_ids_or_a_datacomp_subset(rows, tmp_path):
    out = tmp_path / "picks.npy"
    assert cli_json("select", "--from", rows, "-k", 5, "--out", out)["ids"] == np.load(out).tolist()
    uids = [np.random.default_rng(seed).bytes(16).hex() for seed in range(50)]
    write_parquet(rows, DATA[:50], uids)
    picked = sorted(cli_json("select", "--from", rows, "-k", 5, "--out", out)["ids"])
    assert np.load(out).dtype == "u8,u8"
    assert np.load(out).tolist() == [(int(uid[:16], 16), int(uid[16:], 16)) for uid in picked]
    assert cli_json("score", "--from", rows, "--ids", out)["ids"] == picked
    assert "'a.jpg'" in refusal(
        "select", "--from", write_parquet(rows, DATA[:1], ["a.jpg"]), "-k", 1, "--out", out
    )


@pytest.mark.parametrize(
    "where", ["tag != 'caf\xe9'", "tag not in ('cafe\u0301', 'x')", "tag not like '%f\xe9'"]
)
def test_the_other_spelling_of_an_accent_is_never_passed_over(tmp_path, where):
    rows = write_parquet(tmp_path / "rows.parquet", DATA[:3], tag=["caf\xe9", "cafe\u0301", "cafe"])
    assert "both spellings" in refusal("select", "--from", rows, "-k", 3, "--where", where)
    both = "tag not in ('caf\xe9', 'cafe\u0301')"
    assert cli_json("select", "--from", rows, "-k", 3, "--where", both)["ids"] == [2]


@pytest.mark.parametrize(("written", "read"), [(["7.0", "80.0"], [7, 80]), (["7", "7.0"], ["7", "7.0"])])
def test_integer_ids_that_pandas_wrote_as_floats(tmp_path, written, read):
    rows = tmp_path / "rows.csv"
    rows.write_text(f"id,e0,e1\n{written[0]},1,0\n{written[1]},0,1\n")
    assert sorted(cli_json("select", "--from", rows, "-k", 2)["ids"]) == read
    assert cli_json("score", "--from", rows, "--ids", rows)["ids"] == read
