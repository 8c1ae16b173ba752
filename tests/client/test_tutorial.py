"""Runs the code in docs/tutorial.md and docs/python.md as it is written, and checks what it leaves."""

import json
import os
import re
import subprocess
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from bench import check
from tests.client.helpers import PROGRAM, write_parquet
from tests.support.cluster import Cluster

DOCS = Path(__file__).parents[2] / "docs"


def test_the_tutorial(tmp_path):
    script = "".join(re.findall(r"```sh\n(.*?)```", (DOCS / "tutorial.md").read_text(), re.DOTALL))
    (tmp_path / "docs").symlink_to(DOCS)
    with Cluster(tmp_path / ".medoid") as cluster:
        env = cluster.env | {"PATH": f"{PROGRAM.parent}{os.pathsep}{os.environ['PATH']}"}
        ran = subprocess.run(["bash", "-euc", script], cwd=tmp_path, env=env, capture_output=True, text=True)
    assert ran.returncode == 0, ran.stderr

    shards = sorted(DOCS.glob("sample/*/img_emb/*.npy"), key=lambda path: path.name)
    vectors = np.concatenate([np.load(path) for path in shards])
    rows = pd.concat(
        pd.read_parquet(DOCS / "sample" / month / "metadata") for month in ("january", "february")
    )
    rows = rows.assign(row=range(len(rows))).set_index("key")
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
    assert both["value"] == value(eligible, picks.id)
    assert result["value"] > other
    assert set(pd.read_parquet(tmp_path / "assignments.parquet").id) == set(then.index)
    balanced, leaky, aimed, clean = (
        pd.read_csv(tmp_path / f"{x}.csv", dtype=str).id
        for x in ("balanced", "leaky", "like-evaluation", "clean")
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
    assert len({*clean} & {*distinct}) == 100 and (units[rows.row[clean]] @ units[6000:].T).max() < 0.98
    handed = np.load(tmp_path / "training.npz")
    assert np.array_equal(handed["x"], vectors[rows.row[picks.id]]) and list(handed["y"]) == list(picks.label)
    page = (tmp_path / "january.html").read_text()
    assert result["snapshot_digest"] in page
    assert f'<img src="{rows.picture[result["ids"][0]]}"' in page


@pytest.mark.parametrize("form", ["https://x/w_{},h_9/a.jpg", '="{}"', "0{}"])
def test_the_recipe_for_near_copies_drops_no_other_row_whatever_the_ids(tmp_path, form):
    distinct = np.random.default_rng(0).standard_normal((40, 64), "f4")
    ids = np.array([(form if row % 3 else "img{}").format(row) for row in range(50)])
    write_parquet(tmp_path / "rows.parquet", np.r_[distinct, distinct[:10]], id=ids)
    (recipe,) = re.findall(
        r"Drop near copies\s+```sh\n(.*?)```", (DOCS / "tutorial.md").read_text(), re.DOTALL
    )
    recipe = re.sub(r"images@january.*TRAINING\"", "--from rows.parquet", recipe.partition(" --save-as")[0])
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
