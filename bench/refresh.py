"""A refresh beside the cold job on the same rows, on a new cluster on this box.

    python -m bench.refresh [--rows N] [--dim D] [-k K] [--partitions P] [--nodes N] [--file F] [CASE ...]

added, replaced, deleted   1% of the rows
topic                      1% more rows, all of topics that were not there
hubs                       1% more rows, which are stars of which only the hub serves the others well
smaller                    1% added, and half the k
month                      30 days, each with 1% of new rows, whose topics drift, and 1% deleted

*Gain* is over the same random subset, as a share of the cold job's. With --file, a row's topic is the nearest
of 64 rows, and some topics are held back for later.
"""

import argparse
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

import medoid
from bench.cluster import local_cluster
from bench.corpus import SOURCES, Corpus
from bench.generators.stream import unit

CASES = "added", "replaced", "deleted", "topic", "hubs", "smaller", "month"
DAYS, STAR, _BATCH = 30, 200, 65_536


class Drifting(Corpus):
    """Each three days' rows come from a new source, with favourite topics of its own."""

    def source(self, ids: np.ndarray) -> np.ndarray:
        return SOURCES + ids * (101 + DAYS) // 3 // self.points


def generated(rows: int, dim: int, seed: int) -> tuple[np.ndarray, ...]:
    """The first rows; more like them; rows of other topics; and a month's."""
    step, random = rows // 100, np.random.default_rng(seed)
    alike = Corpus(rows + step, dim, seed, "float16")[:]
    later = random.permutation(rows + step) < step
    month = Drifting(rows + (DAYS + 1) * step, dim, seed, "float16")[rows + step :]
    return alike[~later], alike[later], Corpus(step, dim, seed + 1, "float16")[:], month


def from_file(path: Path, rows: int, seed: int) -> tuple[np.ndarray, ...]:
    random, whole = np.random.default_rng(seed), np.load(path, mmap_mode="r")
    step = min(rows, len(whole) * 100 // 135) // 100
    some = whole[np.sort(random.permutation(len(whole))[: 135 * step])][random.permutation(135 * step)]
    topic = (some.astype(np.float32) @ unit(some[:64].astype(np.float32)).T).argmax(axis=1)
    strangers = np.argsort(topic, kind="stable")[: 4 * step]
    rest = np.delete(np.arange(len(some)), strangers)
    # Seven in ten of the month's rows are of a third of the topics, which take turns.
    month = np.argsort(random.exponential(size=len(rest)) / np.where(topic[rest] % 3, 1, 8))[: DAYS * step]
    month, rest = rest[month], np.delete(rest, month)
    month = month[np.argsort(np.where(topic[month] % 3, random.uniform(0, 64, len(month)), topic[month]))]
    return some[rest[step:]], some[rest[:step]], some[strangers[:step]], some[month]


def stars(count: int, like: np.ndarray, seed: int) -> np.ndarray:
    """Every STAR-th row is a hub, at a cosine of 0.75 to the rows after it."""
    random, dim = np.random.default_rng(seed), like.shape[1]
    hubs = unit(random.normal(size=(-(-count // STAR), dim))).repeat(STAR, axis=0)[:count]
    spread = np.where(np.arange(count) % STAR, 0.88, 0)[:, None]
    return unit(hubs + spread * unit(random.normal(size=(count, dim)))).astype(like.dtype)


class Change(NamedTuple):
    gone: np.ndarray
    ids: np.ndarray
    vectors: np.ndarray


def changes(case: str, data: tuple[np.ndarray, ...], seed: int) -> Iterator[Change]:
    """What is deleted and written before each refresh."""
    (rows, alike, strangers, month), random = data, np.random.default_rng(seed)
    ids, step = np.arange(len(rows)), len(alike)
    for day in range(DAYS if case == "month" else 1):
        gone = random.permutation(len(ids))[: step * (case in ("replaced", "deleted", "month"))]
        new = {"deleted": alike[:0], "topic": strangers, "month": month[day * step :][:step]}.get(case, alike)
        new = stars(step, rows, seed) if case == "hubs" else new
        names = ids[gone] if case == "replaced" else len(rows) + day * step + np.arange(len(new))
        yield Change(ids[gone], names, new)
        ids = np.append(np.delete(ids, gone), names)


def write(collection: medoid.Collection, ids: np.ndarray, vectors: np.ndarray) -> None:
    for start in range(0, len(ids), _BATCH):
        collection.insert(ids[start : start + _BATCH], vectors[start : start + _BATCH])


def cpu_seconds(result: medoid.Result) -> float:
    return sum(stage.cpu_seconds for stage in result.trace)


def compare(
    case: str, collection: medoid.Collection, data: tuple[np.ndarray, ...], k: int, seed: int
) -> None:
    """It leaves the collection as it was."""
    result, size = collection.select(k, recompute=True), k // 2 if case == "smaller" else k
    ids, stayed, costs = np.arange(len(data[0])), list[float](), list[float]()
    touched = [ids[:0]]
    for day, change in enumerate(changes(case, data, seed), 1):
        if len(gone := np.setdiff1d(change.gone, change.ids)):
            collection.delete(gone)
        write(collection, change.ids, change.vectors)
        ids = np.union1d(np.setdiff1d(ids, gone), change.ids)
        touched += change.gone, change.ids
        result = collection.select(size, refresh=result.job)
        stayed.append((result.unchanged or 0) / size)
        costs.append(cpu_seconds(result))
        if result.ran_cold:
            print(f"{case} {day} ran cold, as {result.ran_cold}")
    cold = collection.select(size)
    draws = (np.random.default_rng(each).choice(ids, size, False) for each in range(1 + 1000 // size))
    chance, hubs = np.mean([collection.score(each).value for each in draws]), ids[len(data[0]) :: STAR]
    stages = ", ".join(f"{each.name} {each.cpu_seconds:.1f}" for each in result.trace)
    gain = (result.value - chance) / (cold.value - chance)
    print(
        f"{case}: gain {gain:.4f}; at least {min(stayed):.1%} stay; {np.mean(costs):.1f} of "
        f"{cpu_seconds(cold):.1f} CPU s, and {result.seconds:.1f} of {cold.seconds:.1f} s",
        "; hubs {} and {}".format(*(np.isin(hubs, each.ids).sum() for each in (result, cold)))
        * (case == "hubs"),
        f" ({stages})",
        sep="",
        flush=True,
    )
    old, new = np.split(every := np.unique(np.concatenate(touched)), [every.searchsorted(len(data[0]))])
    write(collection, old, data[0][old])
    if len(new := np.intersect1d(new, ids)):
        collection.delete(new)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", default=CASES)
    sizes = {"rows": 3_200_000, "dim": 768, "k": 50_000, "partitions": 16, "nodes": 32, "seed": 0}
    for name, default in sizes.items():
        parser.add_argument("-k" if name == "k" else f"--{name}", type=int, default=default)
    parser.add_argument("--file", type=Path)
    asked = parser.parse_args()
    rows, seed = asked.rows, asked.seed
    data = from_file(asked.file, rows, seed) if asked.file else generated(rows, asked.dim, seed)
    with local_cluster(asked.nodes):
        collection = medoid.Client().create_collection(
            "rows", data[0].shape[1], vector_type=str(data[0].dtype), partitions=asked.partitions
        )
        write(collection, np.arange(len(data[0])), data[0])
        for case in asked.cases:
            compare(case, collection, data, asked.k, seed)


if __name__ == "__main__":
    main()
