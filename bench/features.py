"""Time each feature through the command line, Python and plain HTTP (curl, with JSON).

    python -m bench.features --points 100000
    python -m bench.features --points 10000000

Jobs are cold (--recompute). The last column is the command's own peak memory.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import medoid
from bench.cluster import local_cluster
from bench.corpus import Corpus
from medoid.api.jobs import ARROW
from medoid.client.layout import Home
from medoid.net.security import SECRET
from medoid.rows.ipc import encode_table
from medoid.rows.schema import from_matrix

SHARD = 250_000
ZIPF = np.cumsum(1 / np.arange(1, 1001))
PROGRAM = Path(sys.executable).with_name("medoid")
_only = ""


def write_shards(data: Corpus) -> None:
    for folder in ("emb", "meta"):
        Path(folder).mkdir()
    for number, (ids, vectors, attributes) in enumerate(data.batches(SHARD, 0, len(data))):
        np.save(f"emb/emb_{number}.npy", vectors)
        attributes["label"] = ZIPF.searchsorted(np.random.default_rng(number).random(len(ids)) * ZIPF[-1])
        pq.write_table(pa.table({"id": ids, **attributes}), f"meta/meta_{number}.parquet")


def command(line: str | list[str]) -> int:
    """Run the command line, and return its peak memory in MB."""
    words = line.split() if isinstance(line, str) else line
    with tempfile.TemporaryFile() as errors:
        process = subprocess.Popen([PROGRAM, *words], stdout=subprocess.DEVNULL, stderr=errors)
        # The kernel's own figure at exit starts from this process's size, so read the command's as it runs.
        peak = 0
        while process.poll() is None:
            status = Path(f"/proc/{process.pid}/status").read_text().partition("VmHWM:")[2].split()
            peak = int(status[0]) if status else peak
            time.sleep(0.005)
        if process.returncode:
            errors.seek(0)
            raise SystemExit(errors.read().decode())
    return peak // 1024


class Curl:
    def __init__(self) -> None:
        home = Home()
        layout = home.read()
        self.url = layout.url(layout.of("coordinator")[0])
        Path("headers").write_text(f"Authorization: Bearer {(home.credentials / SECRET).read_text().strip()}")

    def __call__(self, path: str, body: object = None, out: str | None = None) -> dict:
        arguments = ["curl", "-sS", "--fail-with-body", "-H", "@headers", f"{self.url}/v1/{path}"]
        if body is not None:
            kind = ARROW if isinstance(body, bytes) else "application/json"
            body = body if isinstance(body, bytes) else json.dumps(body).encode()
            arguments += ["--data-binary", "@-", "-H", f"Content-Type: {kind}", "-H", "Expect:"]
        done = subprocess.run(arguments + (["-o", out] if out else []), input=body, capture_output=True)
        if done.returncode:
            raise SystemExit(f"{path}: {done.stdout or done.stderr}")
        return json.loads(done.stdout or "null")

    def load(self, name: str, data: Corpus) -> None:
        settings = {"name": name, "dim": data.dim, "vector_type": "float16", "expected_rows": len(data)}
        self("collections", settings)
        for number in range(-(-len(data) // SHARD)):
            rows = pq.read_table(f"meta/meta_{number}.parquet")
            rows = rows.append_column("vector", from_matrix(np.load(f"emb/emb_{number}.npy")))
            self(f"collections/{name}/rows", encode_table(rows).to_pybytes())
        self(f"collections/{name}/snapshots", {"name": "v1"})

    def job(self, rows: dict[str, bytes] | None = None, **fields: object) -> str:
        fields |= {"pieces": dict.fromkeys(rows, 1)} if rows else {}
        info = self("jobs", {"collection": "c", "snapshot": "v1", "recompute": True, **fields})
        for role, piece in (rows or {}).items():
            self(f"jobs/{info['job']}/against?role={role}", piece)
        while info["state"] == "running":
            info = self(f"jobs/{info['job']}?wait=30&after={info['step']}")
        self(f"jobs/{info['job']}/result", out="result.json")
        return info["job"]


def row(feature: str, *ways: Callable[[], object] | None, between: Callable[[], None] = lambda: None) -> None:
    """Time the command line, Python and HTTP, in that order."""
    if not re.search(_only, feature):
        return
    cells, memory = [], ""
    for index, way in enumerate(ways):
        between()
        started = time.perf_counter()
        value = way and way()
        cells.append(f"{time.perf_counter() - started:.2f}" if way else "-")
        memory = value if index == 0 else memory
    print(f"| {feature} | {' | '.join(cells)} | {memory or '-'} |", flush=True)


def time_import(client: medoid.Client, curl: Curl, data: Corpus) -> None:
    def start_afresh() -> None:
        for info in client.collections():
            client.drop_collection(info.name)

    row(
        "import and snapshot",
        lambda: max(command("import c emb --metadata meta"), command("snapshot create c v1")),
        lambda: (client.import_files("c", "emb", metadata="meta"), client.collection("c").snapshot("v1")),
        lambda: curl.load("c", data),
        between=start_afresh,
    )
    if not client.collections():  # that row was left out
        client.import_files("c", "emb", metadata="meta")
        client.collection("c").snapshot("v1")


def time_jobs(points: medoid.Collection, curl: Curl, count: int, k: int) -> None:
    random = np.random.default_rng(0)
    lists = {
        name: random.choice(count, size, replace=False).tolist()
        for name, size in (("few", k), ("many", count // 10))
    }
    lists["gone"] = lists["few"][k // 10 :] + list(range(count, count + k // 10))
    for name, ids in lists.items():
        Path(f"{name}.txt").write_text("".join(f"{one}\n" for one in ids))

    def select(feature: str, flags: list[str], picks: int = k, **options: object) -> None:
        row(
            feature,
            lambda: command(
                ["select", "c@v1", "--recompute", "--out", "picks.csv", "-k", str(picks), *flags]
            ),
            lambda: points.select(picks, **options, snapshot="v1", recompute=True).write("picks.csv"),
            lambda: curl.job(k=picks, **options),
        )

    points.select(1, snapshot="v1")  # so that the first row does not pay alone for reading the disks
    select(f"select, k = {k:,}", [])
    select("select, k = 50,000", [], picks=50_000)
    select("`--where`, 9% of the rows", ["--where", "day >= 330"], where="day >= 330")
    select(f"`--given` {k:,}", ["--given", "few.txt"], given=lists["few"])
    select("`--exclude` 10% of the rows", ["--exclude", "many.txt"], exclude=lists["many"])
    select("`--weight`", ["--weight", "day"], weight="day")
    select("`--columns`", ["--columns", "source,day"], columns=["source", "day"])
    select("`--columns vector`", ["--columns", "vector"], columns=["vector"])
    select("`--balance`, 365 equal groups", ["--balance", "day"], balance="day")
    select("`--balance`, 1,000 Zipf-sized groups", ["--balance", "label"], balance="label")
    select("`--stratify`, the same groups", ["--stratify", "label"], stratify="label")
    select("`--stratify`, 40 uneven groups", ["--stratify", "source"], stratify="source")
    roles = ["--represent", "day = 0", "--candidates", "day > 0"]
    select("`--represent` 0.3% of the rows", roles, represent="day = 0", candidates="day > 0")
    roles = ["--represent-ids", "few.txt", "--candidates", "@rest"]
    select(f"`--represent-ids` {k:,}", roles, represent_ids=lists["few"], candidates="@rest")
    select(
        "`--candidates-ids` 10% of the rows", ["--candidates-ids", "many.txt"], candidates_ids=lists["many"]
    )
    avoided = f"id < {min(count // 2, 100_000)}"
    flags, away = (
        ["--avoid", avoided, "--avoid-threshold", "0.95"],
        {"avoid": avoided, "avoid_threshold": 0.95},
    )
    select("`--avoid` 100,000 rows, or half", flags, **away)
    select("`--avoid` them, k = 50,000", flags, picks=50_000, **away)
    select("`--avoid` them, with the 365 groups", [*flags, "--balance", "day"], balance="day", **away)
    roles, target = (
        ["--represent", avoided, "--candidates", "@rest"],
        {"represent": avoided, "candidates": "@rest"},
    )
    select("`--represent` those rows", roles, **target)
    select("`--represent` and `--avoid` them", flags + roles, **target, **away)
    flags = ["--balance", "source", "--given", "few.txt"]
    select(f"`--balance` with {k:,} given", flags, balance="source", given=lists["few"])
    select("`--gamma auto`", ["--objective", "rbf", "--gamma", "auto"], objective="rbf", gamma="auto")
    flags = ["--objective", "coverage", "--threshold", "auto"]
    select("`--threshold auto`", flags, objective="coverage", threshold="auto")
    flags = ["--given", "gone.txt", "--allow-missing-given"]
    select("`--allow-missing-given`, a tenth gone", flags, given=lists["gone"], allow_missing_given=True)
    least = float(np.median(points.select(k, snapshot="v1").gains))
    select("`--min-gain`, the median gain", ["--min-gain", str(least)], min_gain=least)
    row(
        f"score {k:,}",
        lambda: command("score c@v1 --recompute --ids few.txt"),
        lambda: points.score(lists["few"], snapshot="v1", recompute=True),
        lambda: curl.job(ids=lists["few"]),
    )
    jobs = [points.submit(k, snapshot="v1", seed=seed) for seed in (1, 2, 3)]
    for job in jobs:
        job.wait()
    row(
        "assignments (HTTP: JSON lines)",
        lambda: command(f"jobs result {jobs[0].id} --assignments all.parquet"),
        lambda: jobs[1].write_assignments("all.parquet"),
        lambda: curl(f"jobs/{jobs[2].id}/assignments", out="all.jsonl"),
    )
    row(
        "other columns of a finished job",
        lambda: command(f"jobs result {jobs[0].id} --columns vector,day --out picks.parquet"),
        lambda: jobs[1].wait(columns=["vector", "day"]),
        lambda: curl(f"jobs/{jobs[2].id}/result?columns=vector,day", out="result.json"),
    )
    row(
        "report `--text-column`",
        lambda: command(f"report {jobs[0].id} --text-column source"),
        lambda: jobs[1].write_report("report.html", text_column="source"),
        lambda: curl(f"jobs/{jobs[2].id}/report?text_column=source", out="report.html"),
    )
    row(
        "report",
        lambda: command(f"report {jobs[0].id}"),
        lambda: jobs[1].wait().write_report("report.html"),
        lambda: curl(f"jobs/{jobs[2].id}/report", out="report.html"),
    )
    row(
        "report `--image-column`",
        lambda: command(f"report {jobs[0].id} --image-column source"),
        lambda: jobs[1].write_report("report.html", image_column="source"),
        lambda: curl(f"jobs/{jobs[2].id}/report?image_column=source", out="report.html"),
    )
    jobs[0].wait().write("picks.parquet")
    row(
        "report from a Parquet file",
        lambda: command("report picks.parquet"),
        lambda: medoid.Result.read("picks.parquet").write_report("report.html"),
        None,
    )
    row(
        "jobs keep",
        lambda: command(f"jobs keep {jobs[0].id}"),
        jobs[1].keep,
        lambda: curl(f"jobs/{jobs[2].id}/keep", {}),
    )
    row(
        "select --from",
        lambda: command(f"select --from emb --metadata meta -k {k} --out picks.csv"),
        lambda: medoid.Points.read("emb", metadata="meta").select(k),
        None,
    )


def time_outside_sets(points: medoid.Collection, curl: Curl, k: int) -> None:
    """Each beside the same rows inside the collection. In float32 the snapshot's type would round them."""

    def select(feature: str, flags: list[str], sets: dict[str, np.ndarray], **options: object) -> None:
        pieces = {}
        for role, vectors in sets.items():
            np.save("set.npy", vectors)
            flags = [*flags, f"--{role.replace('_', '-')}", "set.npy"]
            table = pa.table({"id": np.arange(len(vectors)), "vector": from_matrix(vectors)})
            pieces[role] = encode_table(table).to_pybytes()
        row(
            f"outside sets: {feature}",
            lambda: command(["select", "c@v1", "--recompute", "--out", "picks.csv", "-k", str(k), *flags]),
            lambda: points.select(k, **sets, **options, snapshot="v1", recompute=True).write("picks.csv"),
            lambda: curl.job(pieces, k=k, **options),
        )

    for role, count, options in (
        ("represent", 10_000, {"represent": "id < 10000", "candidates": "true"}),
        ("avoid", 10_000, {"avoid": "id < 10000", "avoid_threshold": 0.95}),
        ("given", k, {"given_where": f"id < {k}"}),
    ):
        flags = [
            word for name, value in options.items() for word in (f"--{name.replace('_', '-')}", str(value))
        ]
        select(f"{role}, {count:,} rows inside", flags, {}, **options)
        vectors, near = np.load("emb/emb_0.npy")[:count], dict([*options.items()][1:])
        for each in vectors, vectors.astype(np.float32) * np.float32(1.0001):
            select(f"the same outside, {each.dtype}", flags[2:], {f"{role}_from": each}, **near)


def time_changes(points: medoid.Collection, curl: Curl, count: int, k: int) -> None:
    random, ids, names = np.random.default_rng(1), [], []

    def draw_ids() -> None:
        ids[:] = random.choice(count, k, replace=False).tolist()
        Path("few.txt").write_text("".join(f"{one}\n" for one in ids))

    def change_every_partition() -> None:
        draw_ids()
        points.delete(ids, find_snapshots=False)
        names.append(points.snapshot().name)

    row(
        f"delete {k:,}",
        lambda: command("delete c --ids few.txt"),
        lambda: points.delete(ids),
        lambda: curl("collections/c/deletes", {"ids": ids}),
        between=draw_ids,
    )
    row(
        "describe",
        lambda: command(f"describe c@{names[-1]}"),
        lambda: points.describe(names[-1]),
        lambda: curl(f"collections/c/describe?snapshot={names[-1]}"),
        between=change_every_partition,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--points", type=int, default=100_000)
    parser.add_argument("--dim", type=int, default=32)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("-k", type=int, default=1000)
    parser.add_argument("--only", default="", help="a pattern for the names of the rows to time")
    options = parser.parse_args()
    global _only
    _only = options.only
    data = Corpus(options.points, options.dim, dtype="float16")
    with tempfile.TemporaryDirectory(prefix="medoid-") as folder, local_cluster(options.nodes):
        os.chdir(folder)
        write_shards(data)
        client, curl = medoid.Client(), Curl()
        print(f"| {len(data):,} x {data.dim} float16 | CLI, s | Python, s | HTTP, s | CLI, MB |")
        print("|---|---|---|---|---|")
        time_import(client, curl, data)
        time_jobs(client.collection("c"), curl, len(data), options.k)
        time_outside_sets(client.collection("c"), curl, options.k)
        time_changes(client.collection("c"), curl, len(data), options.k)


if __name__ == "__main__":
    main()
