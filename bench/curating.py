"""Quotas, targets and rows to avoid, in process, beside what a user would script without them.

    python -m bench.curating quotas --points 10000000 --groups 1000 -k 10000
    python -m bench.curating target --points 10000000 --share 0.001 -k 1000
    python -m bench.curating avoid --points 10000000 --avoided 100000 -k 1000

Groups are Zipf-sized slices of the corpus along a random direction, blurred by noise. So is the target.
"""

import argparse
import time
from collections.abc import Callable

import numpy as np

import medoid
from bench.corpus import Corpus
from medoid.kernels.exact import cover, has_neighbour
from medoid.kernels.objectives import Cosine


def timed(name: str, run: Callable[[], medoid.Result]) -> medoid.Result:
    started, cpu = time.perf_counter(), time.process_time()
    result = run()
    framing = [
        stage for stage in result.trace if stage.name.startswith(("draw", "frame"))
    ]  # a snapshot's work
    seconds = time.perf_counter() - started - sum(stage.seconds for stage in framing)
    cpu += sum(stage.cpu_seconds for stage in framing)
    stages = ", ".join(f"{s.name} {s.seconds:.2f}" for s in result.trace if s.round and s.seconds > 0.05)
    print(f"{name}: {seconds:.2f} s, {time.process_time() - cpu:.1f} CPU s ({stages})", flush=True)
    return result


def places(vectors: np.ndarray) -> np.ndarray:
    """Each row's place, from 0 to 1."""
    random = np.random.default_rng(0)
    along = vectors[:, :8].astype(np.float32) @ random.normal(size=8).astype(np.float32)
    along += 0.2 * along.std() * random.normal(size=len(along))
    return np.argsort(np.argsort(along)) / len(along)


def quotas(vectors: np.ndarray, k: int, groups: int, skew: float) -> None:
    sizes = 1 / np.arange(1, groups + 1) ** skew
    label = np.searchsorted(sizes.cumsum() / sizes.sum(), places(vectors), side="right")
    points, random = medoid.Points(vectors, attributes={"label": label}), np.random.default_rng(1)
    timed("plain", lambda: points.select(k))
    members = np.split(np.argsort(label, kind="stable"), np.bincount(label).cumsum()[:-1])
    for option in ("balance", "stratify"):
        result = timed(option, lambda option=option: points.select(k, **{option: "label"}))
        counts = np.bincount(label[result.ids], minlength=len(members))
        served = [(rows, int(count)) for rows, count in zip(members, counts, strict=True) if count]
        apart = sum(medoid.select(vectors[rows], count).value for rows, count in served)
        chance = np.concatenate([random.choice(rows, count, replace=False) for rows, count in served])
        floor = points.score(chance, **{option: "label"}).value
        print(
            f"  {(result.value - floor) / (apart - floor):.4f} of the gap that separate jobs close",
            flush=True,
        )


def target(vectors: np.ndarray, k: int, share: float) -> None:
    is_target = np.abs(places(vectors) - 0.5) < share / 2
    points, others = medoid.Points(vectors, attributes={"target": is_target}), np.flatnonzero(~is_target)
    roles = {"represent": "target", "candidates": "not target"}
    timed("plain", lambda: points.select(k))
    result = timed("target", lambda: points.select(k, **roles))
    inside = points.select(k, where="target").ids
    nearest = others[cover(Cosine(), vectors[inside], vectors[others], None, 16).nearest]
    chance = np.random.default_rng(1).choice(others, k, replace=False)
    scripted, floor = (points.score(ids, **roles).value for ids in (np.unique(nearest), chance))
    print(f"  {(result.value - floor) / (scripted - floor):.4f} of the gap that the script closes")


def avoid(vectors: np.ndarray, k: int, avoided: int, cosines: list[float], threads: int | None) -> None:
    """The script checks every row, and names those that pass as the candidates."""
    row = np.arange(len(vectors))
    points = medoid.Points(vectors, attributes={"label": row % 100}, threads=threads)
    jobs = {"plain": {}, "balance": {"balance": "label"}}
    jobs["target"] = {"represent": f"id < {avoided}", "candidates": "@rest"}
    for name, options in jobs.items():
        timed(name, lambda options=options: points.select(k, **options))
    for cosine in cosines:
        cpu = time.process_time()
        passing = row[~has_neighbour(vectors, vectors[:avoided], cosine, threads or 16)]
        print(f"at {cosine}, {len(passing):,} rows pass; checking all: {time.process_time() - cpu:.1f} CPU s")
        chance = np.random.default_rng(1).choice(passing, k, replace=False)
        for name, options in jobs.items():
            away = options | {"avoid": f"id < {avoided}", "avoid_threshold": cosine}
            result = timed(f"{name}, avoiding", lambda away=away: points.select(k, **away))
            scripted = points.select(k, **options, candidates_ids=passing).value
            floor = points.score(chance, **options).value
            print(f"  {(result.value - floor) / (scripted - floor):.4f} of the script's gain", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("feature", choices=["quotas", "target", "avoid"])
    parser.add_argument("--points", type=int, default=100_000)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("-k", type=int, default=1000)
    parser.add_argument("--groups", type=int, default=1000)
    parser.add_argument("--skew", type=float, default=1.0, help="of the groups' sizes; 0 makes them equal")
    parser.add_argument("--share", type=float, default=0.001, help="of the rows that are the target")
    parser.add_argument("--avoided", type=int, default=100_000, help="rows to avoid")
    parser.add_argument("--cosines", type=float, nargs="+", default=[0.95, 0.8], help="thresholds for those")
    parser.add_argument("--threads", type=int, help="for avoid")
    options = parser.parse_args()
    vectors = Corpus(options.points, options.dim, dtype="float16")[: options.points]
    if options.feature == "quotas":
        quotas(vectors, options.k, options.groups, options.skew)
    elif options.feature == "avoid":
        avoid(vectors, options.k, options.avoided, options.cosines, options.threads)
    else:
        target(vectors, options.k, options.share)


if __name__ == "__main__":
    main()
