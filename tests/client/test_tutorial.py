"""Runs the code in the README and the users' pages as it is written, and checks what it leaves."""

import json
import os
import re
import subprocess
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import medoid
from bench import check
from tests.client.helpers import PROGRAM, write_parquet
from tests.support.cluster import Cluster
from tests.support.copies import unit
from tests.support.stores import s3_server

DOCS = Path(__file__).parents[2] / "docs"


def run_commands(text, tmp_path, before=""):
    script = before + "".join(re.findall(r"```sh\n(.*?)```", text, re.DOTALL))
    (tmp_path / "docs").symlink_to(DOCS)
    with Cluster(tmp_path / ".medoid") as cluster:
        env = cluster.env | {"PATH": f"{PROGRAM.parent}{os.pathsep}{os.environ['PATH']}"}
        ran = subprocess.run(["bash", "-euc", script], cwd=tmp_path, env=env, capture_output=True, text=True)
    assert ran.returncode == 0, ran.stderr
    return ran


def sample():
    shards = sorted(DOCS.glob("sample/*/img_emb/*.npy"), key=lambda path: path.name)
    vectors = np.concatenate([np.load(path) for path in shards])
    rows = pd.concat(
        pd.read_parquet(DOCS / "sample" / month / "metadata") for month in ("january", "february")
    )
    return vectors, rows.assign(row=range(len(rows))).set_index("key")


def assert_curated(best, third):
    """Both exports have what the same steps give in process, with NumPy in the place of `match`."""
    vectors, rows = sample()
    pool, ids = vectors[:6000], rows.index[:6000]
    likeness = (unit(pool) @ unit(vectors[6000:]).T).max(1)
    unique = medoid.dedup(pool, 0.95, ids=list(ids), attributes={"w": likeness}, where="w > 0 and w < 0.98")
    points = medoid.Points(pool, list(ids), {"w": likeness, "kept": ids.isin(unique.ids)})
    assert unique.kept < unique.points < 6000
    assert set(best.id) == set(points.select(300, where="kept", weight="w").ids)
    assert set(best.id) != set(points.select(300, where="kept").ids)
    assert sorted(third.id) == sorted(points.downsample(0.3, where="kept").ids)
    for each in best, third:
        assert np.array_equal(np.stack(each.vector), vectors[rows.row[each.id]])
        assert list(each.label) == list(rows.label[each.id])


def test_the_tutorial_from_a_bucket_to_a_bucket(tmp_path, tmp_path_factory):
    section = (DOCS / "tutorial.md").read_text().partition("## From a bucket")[2].partition("\n## ")[0]
    with s3_server(tmp_path_factory.mktemp("s3")) as store:
        store.put(str(DOCS / "sample"), "bucket/sample", recursive=True)
        before = "medoid up\nSOURCE=s3://bucket/sample TARGET=s3://bucket/curated\n"
        run_commands(section + "```sh\nmedoid transfers list --json > transfers.json\n```", tmp_path, before)
        store.get("bucket/curated", str(tmp_path / "fetched"), recursive=True)
    assert [each["state"] for each in json.loads((tmp_path / "transfers.json").read_text())] == ["done"] * 4
    assert_curated(*(pd.read_parquet(tmp_path / "fetched" / name) for name in ("best", "third")))


def test_the_tutorial(tmp_path):
    ran, (vectors, rows) = run_commands((DOCS / "tutorial.md").read_text(), tmp_path), sample()
    eligible = rows[(rows.label != "bag") & rows.url.str.contains("train")]
    january, february = (
        pd.read_csv(tmp_path / f"{month}.csv", dtype=str) for month in ("january", "february")
    )
    picks = pd.concat([january, february])
    assert (len(january), len(february), picks.id.nunique()) == (500, 200, 700)
    assert list(eligible.url[picks.id]) == list(picks.url)

    def value(points, ids):
        return pytest.approx(check.value(vectors[points.row], vectors[rows.row[ids]]), rel=1e-9)

    other, _, _, like, *_ = (
        float(x.replace(",", "")) for x in re.findall(r"value ([\d,]+\.\d+)", ran.stdout)
    )
    result, both = (json.loads((tmp_path / f"{month}.json").read_text()) for month in ("january", "february"))
    then, evaluation = eligible[eligible.row < 6000], rows[rows.url.str.contains("t10k")]
    assert result["value"] == value(then, january.id)
    assert other == value(then, then.index[:500])
    doubts = pd.read_parquet(tmp_path / "model.parquet").set_index("id").uncertainty
    cover = (unit(vectors[eligible.row]) @ unit(vectors[rows.row[picks.id]]).T).max(axis=1).clip(0)
    assert both["value"] == pytest.approx(cover @ doubts[eligible.index], rel=1e-9)
    assert doubts[february.id].mean() > 1.2 * doubts[eligible.index].mean()
    assert result["value"] > other
    assert set(pd.read_parquet(tmp_path / "assignments.parquet").id) == set(then.index)
    balanced, leaky, aimed = (
        pd.read_csv(tmp_path / f"{x}.csv", dtype=str).id for x in ("balanced", "leaky", "like-evaluation")
    )
    assert rows.label[balanced].value_counts().tolist() == [10] * 10
    assert like == value(evaluation, aimed)

    units = vectors / np.linalg.norm(vectors.astype(np.float64), axis=1, keepdims=True)

    def near(ids, others):
        return ((units[rows.row[ids]] @ units[rows.row[others]].T).max(axis=1) >= 0.95).sum()

    assert [near(ids, evaluation.index) for ids in (picks.id, balanced, aimed)] == [0, 0, 0]
    assert (leaks := near(leaky, evaluation.index)) and f"{leaks} of the 100 picks are near" in ran.stderr
    training = rows.index[:6000].difference(evaluation.index)
    verdicts = pd.read_parquet(tmp_path / "copies.parquet")
    distinct = verdicts.id[verdicts.kept]
    assert near(training, distinct) == len(training) > len(distinct) + 300
    assert set(verdicts.id[~verdicts.kept]) == set(training) - set(distinct)
    assert_curated(*(pd.read_parquet(tmp_path / "curated" / name) for name in ("best", "third")))
    handed = np.load(tmp_path / "training.npz")
    assert np.array_equal(handed["x"], vectors[rows.row[picks.id]]) and list(handed["y"]) == list(picks.label)
    page = (tmp_path / "january.html").read_text()
    assert result["snapshot_digest"] in page
    assert f'<img src="{rows.picture[result["ids"][0]]}"' in page


def test_the_readme(tmp_path):
    text = (DOCS.parent / "README.md").read_text().partition("## A first result")[2]
    ((command, shown),) = re.findall(r"\$ (medoid .*?\n)(.*?)```", text, re.DOTALL)
    assert run_commands(text, tmp_path, command).stdout.startswith(shown)
    assert len(pd.read_parquet(tmp_path / "picks.parquet")) == 500


def test_the_pages_that_use_the_tutorials_collection(tmp_path):
    start = (DOCS / "tutorial.md").read_text().partition("## Pick")[0]
    pages = "".join((DOCS / f"{page}.md").read_text() for page in ("export", "selecting", "dedup"))
    end = "```sh\nmedoid export unique unique\nmedoid snapshot create copy v1\n```"
    ran, (_, rows) = run_commands(start + pages + end, tmp_path), sample()

    def read(name):
        return pd.read_parquet(tmp_path / name)

    original, copy = re.findall(r"created \S+: 6,000 rows, digest (\w+)", ran.stdout)
    assert original == copy
    assert set(rows.label[read("coats").id]) == {"coat"}
    assert "\n".join(read("picks.parquet").id) in ran.stdout  # as `--from` prints them
    deleted = set((DOCS / "sample/evaluation.txt").read_text().split())
    before, after = (set(read(f"{name}.parquet").id) for name in ("before", "after"))
    assert before & deleted and not after & deleted and len(before & after) >= 450
    assert set(read("unique").id) == set(rows.index) - deleted


@pytest.mark.parametrize("form", ["https://x/w_{},h_9/a.jpg", '="{}"', "0{}"])
def test_the_recipe_for_near_copies_drops_no_other_row_whatever_the_ids(tmp_path, form):
    distinct = np.random.default_rng(0).standard_normal((40, 64), "f4")
    ids = np.array([(form if row % 3 else "img{}").format(row) for row in range(50)])
    write_parquet(tmp_path / "rows.parquet", np.r_[distinct, distinct[:10]], id=ids)
    (recipe,) = re.findall(
        r"Drop near copies\s+```sh\n(.*?)```", (DOCS / "tutorial.md").read_text(), re.DOTALL
    )
    recipe = re.sub(r"images@january.*TRAINING\"", "--from rows.parquet", recipe)
    env = os.environ | {"PATH": f"{PROGRAM.parent}{os.pathsep}{os.environ['PATH']}"}
    subprocess.run(["bash", "-euc", recipe], cwd=tmp_path, env=env, check=True)

    left = pd.read_parquet(tmp_path / "copies.parquet").query("kept").id
    assert sorted(np.flatnonzero(np.isin(ids, left)) % 40) == list(range(40))


def test_the_python_page(client, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    names = {}
    exec("".join(re.findall(r"```python\n(.*?)```", (DOCS / "python.md").read_text(), re.DOTALL)), names)
    assert names["picked"].shape == (100, 64)
    assert len(pd.read_csv("picks.csv")) == 100
    assert len(pd.read_parquet("assignments.parquet")) == 10_000
