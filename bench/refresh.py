"""A refresh beside the cold job on the same rows, in process.

    python -m bench.refresh [--rows N] [--dim D] [-k K] [--partitions P] [--file ROWS.npy] [CASE ...]

added, replaced, deleted   1% of the rows
topic                      1% more rows, all of topics that were not there
hubs                       1% more rows, which are stars of which only the hub serves the others well
smaller                    1% added, and half the k
month                      30 days, each with 1% of new rows, whose topics drift, and 1% deleted

*Gain* is over the same random subset, as a share of the cold job's. With --file, a row's topic is the nearest
of 64 rows, and some topics are held back for later.
"""

import argparse
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np

import medoid
from bench.corpus import SOURCES, Corpus
from bench.generators.stream import unit

CASES = "added", "replaced", "deleted", "topic", "hubs", "smaller", "month"
DAYS, STAR = 30, 200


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


def changes(case: str, data: tuple[np.ndarray, ...], seed: int) -> Iterator[tuple[np.ndarray, np.ndarray]]:
    """The IDs and the vectors before each refresh."""
    (rows, alike, strangers, month), random = data, np.random.default_rng(seed)
    ids, step = np.arange(len(rows)), len(alike)
    for day in range(DAYS if case == "month" else 1):
        gone = random.permutation(len(ids))[: step * (case in ("replaced", "deleted", "month"))]
        new = {"deleted": alike[:0], "topic": strangers, "month": month[day * step :][:step]}.get(case, alike)
        new = stars(step, rows, seed) if case == "hubs" else new
        names = ids[gone] if case == "replaced" else len(data[0]) + day * step + np.arange(len(new))
        ids, rows = np.append(np.delete(ids, gone), names), np.concatenate([np.delete(rows, gone, 0), new])
        yield ids, rows


def timed(points: medoid.Points, *arguments: object, **options: object) -> tuple[medoid.Result, float]:
    began = time.process_time()
    result = points.select(*arguments, **options)  # type: ignore[arg-type]
    return result, time.process_time() - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", default=CASES)
    parser.add_argument("--rows", type=int, default=3_200_000)
    parser.add_argument("--dim", type=int, default=768)
    parser.add_argument("-k", type=int, default=50_000)
    parser.add_argument("--partitions", type=int, default=16)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--file", type=Path)
    asked = parser.parse_args()
    seed, k = asked.seed, asked.k
    data = from_file(asked.file, asked.rows, seed) if asked.file else generated(asked.rows, asked.dim, seed)
    first = medoid.Points(data[0], partitions=asked.partitions).select(k)
    for case in asked.cases:
        result, size = first, k // 2 if case == "smaller" else k
        stayed = list[float]()
        for day, (ids, rows) in enumerate(changes(case, data, seed), 1):
            points = medoid.Points(rows, ids, partitions=asked.partitions)
            result, seconds = timed(points, size, refresh=result)
            stayed.append((result.unchanged or 0) / size)
            if case == "month" and day % 10:
                continue
            cold, cold_seconds = timed(points, size)
            draws = (np.random.default_rng(each).choice(ids, size, False) for each in range(1 + 1000 // size))
            chance = np.mean([points.score(each).value for each in draws])
            hubs = np.arange(len(data[0]), len(ids), STAR)
            found = (np.isin(hubs, each.ids).sum() for each in (result, cold))
            stages = ", ".join(f"{each.name} {each.cpu_seconds:.1f}" for each in result.trace)
            print(
                f"{case} {day}: gain {(result.value - chance) / (cold.value - chance):.4f}; "
                f"{min(stayed):.1%} stay; {seconds:.1f} of {cold_seconds:.1f} CPU s ({stages})",
                "; hubs {} and {}".format(*found) * (case == "hubs"),
                f"; ran cold, as {result.ran_cold}" * bool(result.ran_cold),
                sep="",
                flush=True,
            )


if __name__ == "__main__":
    main()
