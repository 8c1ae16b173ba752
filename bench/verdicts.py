"""`dedup`, `downsample`, `match` and annotations through each interface, and how their cost grows.

python -m bench.verdicts 10000 1000000 --dim 64 --nodes 4
python -m bench.verdicts 1000000 4000000 --growth          # in process
"""

import argparse
import contextlib
import tempfile
import time
from collections.abc import Callable
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import medoid
from bench.cluster import command, local_cluster
from bench.corpus import Corpus
from bench.generators.stream import unit

THRESHOLD, KEEP = 0.95, "30%"


def rows_of(count: int, dim: int) -> np.ndarray:
    """The corpus. A fifth of its rows are near copies of others, a few of which have very many."""
    corpus, random, step = Corpus(count, dim, seed=5), np.random.default_rng(5), 2**22 // dim
    rows = np.empty((count, dim), np.float16)
    for start in range(0, count, step):
        ids = np.arange(start, min(start + step, count))
        ids[::5] = count * random.random(len(ids[::5])) ** 4
        rows[start : start + step] = corpus.make(ids) + corpus.normal("copy", start + np.arange(len(ids))) * (
            0.1 / dim**0.5
        )
    return rows


def check_cover(table: pa.Table, rows: np.ndarray) -> None:
    row, kept, other, _ = (column.to_numpy() for column in table.columns)
    assert len(row) == len(rows) and np.isin(other, row[kept]).all()
    for some in np.array_split(np.flatnonzero(~kept), 1 + rows.size // 10**7):
        first, second = (unit(rows[each[some]].astype(np.float64)) for each in (row, other))
        assert ((first * second).sum(1) >= THRESHOLD - 1e-12).all()


def timed(what: str, work: Callable[[], object], times: int = 3) -> None:
    seconds = []
    for _ in range(times):
        began = time.monotonic()
        work()
        seconds.append(f"{time.monotonic() - began:.2f}")
    print(f"  {what:32}{', '.join(seconds)} s", flush=True)


def interfaces(rows: np.ndarray, others: np.ndarray) -> None:
    client, name, ids = medoid.Client(), f"rows{len(rows)}", np.arange(len(rows))
    points = client.create_collection(name, rows.shape[1], vector_type="float16", expected_rows=len(rows))
    points.insert(ids, rows, own=ids % 100 / 7)
    points.snapshot("v1")
    client.create_collection(against := f"{name}-others", rows.shape[1]).insert(range(len(others)), others)
    np.save("others.npy", others)

    def over_http(kind: str, **options: object) -> None:
        call = client._transport.call
        job = call("POST", f"/v1/jobs/{kind}", message={"collection": name, **options})
        while job["state"] == "running":
            job = call("GET", f"/v1/jobs/{job['job']}", query={"wait": 60})
        client._transport.request("GET", f"/v1/jobs/{job['job']}/rows")

    timed("dedup, in process", lambda: medoid.dedup(rows, THRESHOLD).write("here.parquet"))
    timed("dedup, Python", lambda: points.dedup(THRESHOLD).to_arrow())
    timed("dedup, command", partial(command, "dedup", name, "--threshold", THRESHOLD, "--out", "out.parquet"))
    timed("dedup, HTTP and JSON lines", partial(over_http, "dedup", threshold=THRESHOLD))
    check_cover(pq.read_table("out.parquet"), rows)
    assert pq.read_table("out.parquet").equals(pq.read_table("here.parquet"))
    timed("downsample, in process", lambda: medoid.downsample(rows, KEEP).write("here.parquet"))
    timed("downsample, Python", lambda: points.downsample(KEEP).to_arrow())
    timed("downsample, command", partial(command, "downsample", name, "--keep", KEEP, "--out", "out.parquet"))
    timed("downsample, HTTP and JSON lines", partial(over_http, "downsample", keep=KEEP))
    assert pq.read_table("out.parquet").equals(pq.read_table("here.parquet"))
    timed("match, in process", lambda: medoid.match(rows, others, above=THRESHOLD).write("here.parquet"))
    timed("match, Python", lambda: points.match(others, above=THRESHOLD).to_arrow())
    options = "--against", "others.npy", "--above", THRESHOLD, "--out", "out.parquet"
    timed("match, command", partial(command, "match", name, *options))
    timed("match, HTTP, a collection", partial(over_http, "match", against=against, above=THRESHOLD))
    assert pq.read_table("out.parquet").equals(pq.read_table("here.parquet"))

    names = (f"{name}-{number}" for number in range(99))
    timed("dedup --save-as, Python", lambda: points.dedup(THRESHOLD, save_as=next(names)))
    pq.write_table(pa.table({"id": ids, "score": ids % 100 / 7}), "scores.parquet")
    timed("annotate, Python", lambda: client.import_files(next(names), "scores.parquet", annotates=name))
    timed("annotate, command", partial(command, "import", f"{name}-s", "scores.parquet", "--annotates", name))
    select, picks = partial(points.select, 1_000, snapshot="v1", recompute=True), set()
    for column, options in (("own", {}), ("score", {"with_": f"{name}-s"})) * 4:
        found = select(weight=column, where=f"{column} > 1", **options)
        picks.add(tuple(found.ids))
        cpu = sum(stage.cpu_seconds for stage in found.trace)
        print(f"  select by {column:22}{found.seconds:.2f} s, {cpu:.2f} CPU s")
    assert len(picks) == 1


def growth(rows: np.ndarray, others: np.ndarray) -> None:
    points = medoid.Points(rows)
    found = [points.dedup(THRESHOLD), points.match(others, above=THRESHOLD), points.match(others, top=1_000)]
    check_cover(found[0].to_arrow(), rows)
    for each in *found, points.downsample(KEEP):
        stages = {stage.name: round(stage.cpu_seconds * 1e6 / len(rows), 2) for stage in each.trace}
        print(f"  {each}: {sum(stages.values()):.1f} CPU s a million rows {stages}", flush=True)
    print(f"  copies left: {found[0].copies_left_estimate} ± {found[0].copies_left_error}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", type=int, nargs="+")
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("--against", type=int, default=10_000)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--growth", action="store_true")
    options = parser.parse_args()
    for size in options.sizes:
        print(f"{size:,} x {options.dim}", flush=True)
        rows = rows_of(size, options.dim)
        others = Corpus(2 * size, options.dim, seed=5).make(
            np.linspace(0, 2 * size - 1, options.against, dtype=int)
        )
        others[::100] = rows[np.linspace(0, size - 1, len(others[::100]), dtype=int)]
        if options.growth:
            growth(rows, others.astype(np.float16))
            continue
        with local_cluster(options.nodes), tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
            interfaces(rows, others.astype(np.float16))


if __name__ == "__main__":
    main()
