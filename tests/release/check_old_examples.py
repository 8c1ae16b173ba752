"""The examples in the user docs of the last release work against this one, from the clients of either."""

import json
import os
import re
import subprocess
import sys
import urllib.request

import numpy as np
import pandas as pd
import pytest

import medoid
from tests.client.helpers import PROGRAM
from tests.release import surface
from tests.release.earlier import LAST
from tests.release.pages import blocks, indented_commands, shell
from tests.support.cluster import Cluster

DOCS = LAST.source / "docs"
ROWS = 120_000  # the README picks 50,000 of the half that is from the web
# They ordered the imports of 0.6.0. The changelog names the route, and no page had the others.
_GONE = {
    "/v1/collections/{collection}/imports/{import_id}/turn",
    *("CollectionInfo.imports_begun", "ImportInfo.in_place_of", "TransferInfo.may_begin_again"),
    *("ImportPlan.excerpts", "ImportPlan.excerpts_of", "ImportsSeen.begun", "ImportsSeen.unfinished"),
    "Collection.note_files(3: seen)",
}

pytestmark = pytest.mark.usefixtures("old")


def with_programs(folder, env):
    return env | {"PATH": f"{folder}{os.pathsep}{env['PATH']}"}


@pytest.fixture
def own(tmp_path):
    """Runs a script that starts its own cluster."""
    with Cluster(tmp_path / ".medoid") as cluster:
        yield lambda script: shell(script, cwd=tmp_path, env=with_programs(PROGRAM.parent, cluster.env))


@pytest.fixture(params=["old client", "new client"])
def run(request, start_cluster, tmp_path):
    """Runs a script against a cluster of this release."""
    cluster = start_cluster(nodes=3)
    env = cluster.env | {"MEDOID_URL": ",".join(cluster.urls), "MEDOID_TOKEN": cluster.token}
    env = with_programs(LAST.python.parent if request.param == "old client" else PROGRAM.parent, env)
    return lambda script: shell(script, cwd=tmp_path, env=env)


def vectors(rows, dim=8):
    return np.random.default_rng(rows).normal(size=(rows, dim)).astype("float32")


def test_the_readme(own, tmp_path):
    (tmp_path / "embeddings").mkdir()
    table = {"id": range(ROWS), "vector": list(vectors(ROWS)), "source": ["web", "books"] * (ROWS // 2)}
    pd.DataFrame(table).to_parquet(tmp_path / "embeddings/all.parquet")
    _, *scripts = blocks(LAST.source / "README.md", "sh")  # the first is `make`, which check_install runs
    own("".join(scripts))
    assert len(pd.read_csv(tmp_path / "picks.csv")) == 1000
    assert (pd.read_parquet(tmp_path / "picks.parquet").id % 2).tolist() == [0] * 50_000
    exec(*blocks(LAST.source / "README.md", "python"), names := {"vectors": vectors(5000)})
    assert len(names["result"].ids) == 1000


def test_the_tutorial(own, tmp_path):
    (tmp_path / "docs").symlink_to(DOCS)
    own("".join(blocks(DOCS / "tutorial.md", "sh")))
    picks = [pd.read_csv(tmp_path / f"{month}.csv") for month in ("january", "february")]
    assert [len(each) for each in picks] == [500, 200]
    assert pd.concat(picks).id.is_unique


def test_operations(own, tmp_path):
    one_box, access, backup = blocks(DOCS / "operations.md", "sh")
    up, down = one_box.splitlines(keepends=True)
    access = access.replace("ID_OR_TOKEN", "$(medoid token create --team other --role read)")
    assert "vision" in own(up + access + backup + backup + "medoid catalog release\n" + down)
    assert (tmp_path / "catalog.json").stat().st_size


def test_http_and_python(run, tmp_path):
    (script,) = blocks(DOCS / "http.md", "sh")
    replies = run(script.replace("http://127.0.0.1:PORT", "${MEDOID_URL%%,*}"))
    result = json.loads(replies.splitlines()[-1])
    assert (result["job"], result["points"], len(result["ids"])) == ("my-first-job", 3, 2)
    # An old client's own subset is that of the old algorithm, as the changelog says.
    guarded = "assert result.algorithm != first.algorithm or result.ids == first.ids"
    page = "".join(blocks(DOCS / "python.md", "python")).replace("assert result.ids == first.ids", guarded)
    run(f"python - <<'END'\n{page}END")
    assert len(pd.read_csv(tmp_path / "picks.csv")) == 100
    assert len(pd.read_parquet(tmp_path / "assignments.parquet")) == 10_000


def test_imports(run, tmp_path):
    def save(path, content):
        (path := tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
        savers = {".npy": np.save, ".npz": lambda to, arrays: np.savez(to, **arrays)}
        savers.get(path.suffix, lambda to, columns: pd.DataFrame(columns).to_parquet(to))(path, content)

    some, keys = vectors(1500), [f"{number:032x}" for number in range(1500)]
    for path in ("laion/img_emb/img_emb_0", "laion/text_emb/text_emb_0", "embeddings/part_0", "vectors"):
        save(f"{path}.npy", some)
    save("laion/metadata/metadata_0.parquet", {"key": keys})
    save("metadata/metadata_0.parquet", {"url": keys})
    save("datacomp/0a7f.npz", {"l14_img": some, "l14_txt": some})
    save("datacomp/0a7f.parquet", {"uid": keys})
    script = "\n".join(indented_commands(DOCS / "import.md"))
    picks = run(script).splitlines()[-1000:]
    assert len(set(picks)) == 1000
    described = (json.loads(run(f"medoid describe {name} --json")) for name in ("images", "pool"))
    assert [each["rows"] for each in described] == [3000, 1500]


def test_curating_reports_exports_and_purges(run, tmp_path):
    rows = {"id": range(3000), "vector": list(vectors(3000)), "split": ["train", "train", "test"] * 1000}
    pd.DataFrame(rows | {"url": [f"{number}.png" for number in range(3000)]}).to_parquet(tmp_path / "rows.pq")
    (tmp_path / "takedown.txt").write_text("7\n")
    run("medoid import pages rows.pq; medoid import images rows.pq; medoid snapshot create images v1")
    job = json.loads(run("medoid select images@v1 -k 20 --columns url --out picks.parquet --json"))["job"]
    assert len(run(*indented_commands(DOCS / "curating.md")).split()) == 1000
    run("\n".join(indented_commands(DOCS / "report.md")).replace("JOB", job))
    pd.DataFrame({"id": range(3000), "score": 1 + np.arange(3000) % 7}).to_parquet(
        tmp_path / "scores.parquet"
    )
    assert len(set(run(*blocks(DOCS / "annotations.md", "sh")).split()[-200:])) == 200
    exports = "\n".join(indented_commands(DOCS / "export.md")).replace("s3://bucket/", "bucket/")
    run(f"{exports}\nmedoid snapshot create copy v1")
    assert list(pd.read_parquet(tmp_path / "bucket/unique").columns) == ["id", "vector", "url"]
    (original,), (copy,) = (
        [each for each in json.loads(run(f"medoid snapshot list {name} --json")) if each["name"] == "v1"]
        for name in ("images", "copy")
    )
    assert original["digest"] == copy["digest"]
    run(*blocks(DOCS / "purge.md", "sh"))
    assert json.loads(run("medoid describe images --json"))["rows"] == 2999


def test_filters_pass_the_same_rows(old, tmp_path):
    rng, page = np.random.default_rng(0), (DOCS / "filters.md").read_text()
    choices = {
        "source": ["web", "books", "a", "b", None],
        "day": pd.to_datetime(["2024-02-01", "2024-03-01", "2024-04-01"]).date,
        "url": ["a.png", "b.jpg"],
        "name": ["a_raw", "straw"],
        "license": ["cc", None],
        "similarity": np.float32([0.2, 0.3, 0.4]),
        **dict.fromkeys(["nsfw", "safe"], (True, False)),
        **dict.fromkeys(["width", "height"], (100, 256, 2000)),
        **dict.fromkeys("ab", (1, 2, 3)),
    }
    table = {name: rng.choice(values, 400) for name, values in choices.items()}
    pd.DataFrame(table | {"vector": list(vectors(400))}).to_parquet(file := str(tmp_path / "rows.parquet"))
    examples = re.findall(r'--where "(.*)"', page)
    for row in page[page.index("## Conditions") : page.index("Keywords")].splitlines():
        examples += re.findall(r"`(.*?)`", row.rstrip("| ").rpartition("|")[2])
    examples += re.findall(r"`((?:not )?source .*?)`", page[page.index("## Nulls") :])
    assert len(examples) == 14
    then, now = old.Points.read(file), medoid.Points.read(file)
    for where in examples:
        assert set(now.select(400, where=where).ids) == set(then.select(400, where=where).ids), where


def test_no_command_option_or_python_name_is_gone():
    then, now = (
        set(json.loads(subprocess.check_output([python, "-P", surface.__file__])))
        for python in (LAST.python, sys.executable)
    )
    assert {"medoid select --where", "Collection.insert"} <= then
    assert not then - now - _GONE


def test_no_route_or_field_is_gone_and_no_request_needs_more(tmp_path, start_cluster):
    def described(cluster):
        with urllib.request.urlopen(f"{cluster.urls[0]}/openapi.json") as reply:
            return json.load(reply)

    with Cluster(tmp_path / "old") as cluster:
        subprocess.run([*LAST.command, "up", "--nodes", "3"], env=cluster.env, check=True)
        then = described(cluster)
    now = described(start_cluster(nodes=3))
    for path, methods in then["paths"].items():
        for method, route in methods.items() if path not in _GONE else ():
            found = now["paths"][path][method]
            assert parameters(route) <= parameters(found), (method, path)
            assert parameters(found, required=True) <= parameters(route, required=True), (method, path)
    bodies = json.dumps(
        [route.get("requestBody") for each in then["paths"].values() for route in each.values()]
    )
    for name, schema in then["components"]["schemas"].items():
        found = now["components"]["schemas"].get(name, {})
        gone = set(schema.get("properties", ())) - set(found.get("properties", ()))
        assert {f"{name}.{field}" for field in gone} <= _GONE
        if f'/{name}"' in bodies:
            assert set(found.get("required", ())) <= set(schema.get("required", ())), name


def parameters(route, required=False):
    return {each["name"] for each in route.get("parameters", ()) if each.get("required") or not required}
