"""A wheel and a git URL, each installed outside the checkout, run the main job."""

import itertools
import json
import os
import subprocess
import sys
import tomllib
from collections import defaultdict
from pathlib import Path

import pytest
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name
from packaging.version import Version

import medoid
from bench.corpus import Corpus
from tests.client.helpers import write_parquet
from tests.support.cluster import Cluster

ROOT = Path(__file__).parents[2]
UV = [sys.executable, "-m", "uv"]


def call(*command, **options):
    ran = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    assert ran.returncode == 0, ran.stderr
    return ran.stdout


def wheel(folder):
    # This builds from the sdist, and so tests that too.
    call(*UV, "build", "--python", sys.executable, "--out-dir", folder, ROOT)
    (built,) = folder.glob("medoid-*-cp311-abi3-*.whl")
    return built


def git_url(folder):
    """A repository with the working tree's files, so that the test sees changes not yet committed."""
    call("git", "init", "--bare", folder)
    git = [
        "git",
        "--git-dir",
        folder,
        "--work-tree",
        ROOT,
        "-c",
        "user.name=test",
        "-c",
        "user.email=test@invalid",
    ]
    call(*git, "add", "--all")
    call(*git, "commit", "--no-gpg-sign", "--message", "Install from this")
    return f"git+{folder.as_uri()}"


@pytest.mark.parametrize("source", [wheel, git_url])
def test_an_installed_copy_runs_the_main_job(source, tmp_path):
    call(*UV, "venv", "--python", sys.executable, tmp_path / "env")
    call(*UV, "pip", "install", "--python", tmp_path / "env/bin/python", source(tmp_path / "source"))
    vectors = Corpus(20_000, dim=32)[:]
    rows = write_parquet(tmp_path / "rows.parquet", vectors)
    with Cluster(tmp_path / "cluster") as cluster:
        env = {name: value for name, value in cluster.env.items() if name != "PYTHONPATH"}

        def installed(*arguments, **changes):
            return call(tmp_path / "env/bin/medoid", *arguments, cwd=tmp_path, env=env | changes)

        here = installed("select", "--from", rows, "--partitions", 4, "-k", 500, "--json", PATH=os.defpath)
        installed("up", "--nodes", 3)
        installed("import", "points", rows, "--partitions", 4)
        installed("snapshot", "create", "points", "v1")
        there = installed("select", "points@v1", "-k", 500, "--json", "--report", "report.html")
        installed("down")
    assert (
        json.loads(here)["ids"] == json.loads(there)["ids"] == medoid.select(vectors, 500, partitions=4).ids
    )
    assert "<svg" in (tmp_path / "report.html").read_text()


def test_every_requirement_is_pinned_and_no_older_version_is_accepted():
    lines = (ROOT / "constraints.txt").read_text().splitlines()
    pins = defaultdict(list)
    for pin in (Requirement(line) for line in lines if not line.startswith("#")):
        pins[pin.name] += [Version(each.version) for each in pin.specifier]
    project = tomllib.loads((ROOT / "pyproject.toml").read_text())
    needed = project["project"]["dependencies"] + project["build-system"]["requires"]
    extras = project["project"]["optional-dependencies"].values()
    for text in itertools.chain(needed, *extras, project["dependency-groups"]["build"]):
        name, specifier = canonicalize_name(Requirement(text).name), Requirement(text).specifier
        if name == "medoid":  # its other extras, which have their own turn
            assert Requirement(text).extras <= project["project"]["optional-dependencies"].keys()
            continue
        assert pins[name], f"{name} has no pin: run `make lock`"
        floors = [Version(each.version) for each in specifier if each.operator == ">="]
        if floors or text in needed:
            assert floors == [min(pins[name])], (
                f"the floor of {name} must be the version that the tests run on"
            )
