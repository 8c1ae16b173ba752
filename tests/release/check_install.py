"""From a fresh clone of HEAD: the demo, the install guide, and the main job's k on a wheel and a git URL."""

import json
import os
import subprocess
import sys

import pytest

from bench import check
from bench.corpus import Corpus
from tests.client.helpers import write_parquet
from tests.faults import network
from tests.release.earlier import ROOT
from tests.release.pages import blocks, shell
from tests.support.cluster import Cluster, clean_env

K, ROWS, DIM = 50_000, 1_200_000, 16


@pytest.fixture(scope="module")
def newcomer():
    """An environment with nothing of this checkout on its PATH."""
    env = {name: value for name, value in clean_env().items() if name not in ("VIRTUAL_ENV", "PYTHONPATH")}
    folders = (each for each in env["PATH"].split(os.pathsep) if not each.startswith(str(ROOT)))
    return env | {"PATH": os.pathsep.join(folders)}


@pytest.fixture(scope="module")
def clone(tmp_path_factory):
    subprocess.run(["git", "clone", "--quiet", ROOT, folder := tmp_path_factory.mktemp("clone")], check=True)
    return folder


@pytest.fixture(scope="module")
def wheel(clone, newcomer):
    shell(blocks(clone / "docs/install.md", "sh")[0], cwd=clone, env=newcomer)
    (built,) = clone.glob("dist/medoid-*-abi3-manylinux*.whl")
    return built


def test_the_demo(clone, newcomer):
    print(printed := shell("make demo", cwd=clone, env=newcomer))
    assert "the same, checked" in printed
    assert not shell("git status --porcelain", cwd=clone)


@pytest.mark.skipif(not network.can_isolate(), reason="the hosts need root, namespaces, ip and nft")
def test_the_install_guide(clone, wheel, tmp_path):
    guide = [sys.executable, "-m", "tests.release.guide", clone, tmp_path]
    subprocess.run(network.isolated(guide), cwd=ROOT, check=True)
    assert not [log for log in tmp_path.glob("homes/*/*.log") if "Traceback" in log.read_text()]


def test_a_wheel_and_a_git_url_run_three_rounds(clone, wheel, newcomer, tmp_path):
    vectors = Corpus(ROWS, dim=DIM)[:]
    rows, results = write_parquet(tmp_path / "rows.parquet", vectors), []
    for name, source in {"wheel": wheel, "git": f"git+{clone.as_uri()}"}.items():
        with Cluster(tmp_path / name / "cluster") as cluster:
            script = f"""
                python3 -m venv env && . env/bin/activate && pip install {source} >&2
                (medoid up && medoid import points {rows} --partitions 24) >&2
                medoid select points -k {K} --json
            """
            env = newcomer | {"MEDOID_DIR": str(cluster.dir), "MEDOID_ETCD": str(clone / "dist/etcd")}
            (tmp_path / name).mkdir(exist_ok=True)
            results.append(json.loads(shell(script, cwd=tmp_path / name, env=env)))
    result, other = results
    assert (result["ids"], result["value"]) == (other["ids"], other["value"])
    assert (result["rounds"], len(set(result["ids"]))) == (3, K)
    assert "merge" in [stage["name"] for stage in result["trace"]]
    assert result["value"] == pytest.approx(check.value(vectors, vectors[result["ids"]]), rel=1e-9)
