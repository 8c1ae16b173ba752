"""The paths of a command are read in their order, each for its own option, and none is written over."""

import json
import os
import resource
import subprocess
from pathlib import Path

import numpy as np
import pytest

import medoid
from tests.client.helpers import PROGRAM, cli, cli_json, refusal, write_ids, write_parquet

X = np.random.default_rng(0).normal(size=(40, 6)).astype("f4")


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", str(tmp_path))


@pytest.mark.parametrize("given", ["d", "d/*.parquet", "~/d/a.parquet", "link"])
def test_an_output_is_no_input_however_that_is_named(given):
    before = write_parquet(Path("d/a.parquet"), X).read_bytes()
    write_parquet(Path("all.parquet"), X)
    os.symlink("d", "link")
    for inputs in ["--from", given], ["--from", "all.parquet", "--given", given]:
        assert "also an input" in refusal("select", *inputs, "-k", 2, "--out", "d/a.parquet")
    assert Path("d/a.parquet").read_bytes() == before
    for _ in range(2):
        cli("select", "--from", "d", "-k", 2, "--out", "d/picks.csv")


def test_an_output_is_not_the_metadata_beside_an_array():
    np.save("a.npy", X)
    write_parquet(Path("a.parquet"), X)
    assert "also an input" in refusal("select", "--from", "a.npy", "-k", 2, "--out", "a.parquet")


@pytest.mark.parametrize("line", ["--from a b --from c d", "a --from=b c --seed 0 d", "--from a b -- c d"])
def test_paths_keep_the_order_of_the_command_line(line):
    for name, part in zip("abcd", np.split(X, 4), strict=True):
        with open(name, "wb") as file:
            np.save(file, part)
    assert cli_json_first("select", "-k", 3, *line.split())["ids"] == medoid.select(X, 3).ids


def cli_json_first(command, *arguments):
    return json.loads(cli(command, "--json", *arguments).out)


@pytest.mark.parametrize("option", ["--exclude", "--given"])
def test_the_rest_of_a_lists_pattern_does_not_become_input(option):
    paths = [write_parquet(Path(f"{n}.parquet"), X[n::3], np.arange(n, 40, 3)) for n in range(3)]
    assert f"follows {option}" in refusal("select", "-k", 2, "--from", *paths, option, *paths[1:])


def test_an_empty_file_to_exclude_is_refused_unless_it_is_allowed():
    command = "select", "--from", write_parquet(Path("a.parquet"), X), "-k", 2
    command += "--exclude", write_ids(Path("none.txt"), [])
    assert "none.txt holds no ID to exclude" in refusal(*command)
    assert cli_json(*command, "--allow-unmatched-exclude")["points"] == 40


def test_an_unbuffered_stdout_that_takes_only_a_part_is_a_failure():
    write_parquet(Path("a.parquet"), X, [f"{n:0100}" for n in range(40)])
    with open("ids.txt", "wb") as out:
        done = subprocess.run(
            [PROGRAM, "select", "--from", "a.parquet", "-k", "40"],
            stdout=out,
            stderr=subprocess.PIPE,
            env=os.environ | {"PYTHONUNBUFFERED": "1", "PYTHONDONTWRITEBYTECODE": "1"},
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000)),
        )
    assert (done.returncode, b"too large" in done.stderr) == (2, True)
