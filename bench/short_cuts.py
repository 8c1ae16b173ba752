"""Planted instances on which a short cut's proof does not hold, crossed with the options and the routes.

    python -m bench.short_cuts [WORD...]      the cases whose names have all of those words

It prints what the picks add, as a share of what the planted rows add, and the CPU time. The first k rows are
the planted ones. tests/tree/test_short_cuts.py has a quick part of the cross.
"""

import itertools
import logging
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import lru_cache

import numpy as np

import medoid
from bench.generators.stream import unit

TOPICS = 6
"""The first numbers of a vector. They vary most, so cells and regions follow them."""


@dataclass(frozen=True)
class Instance:
    vectors: np.ndarray
    k: int
    marked: np.ndarray
    """The rows that the `options` speak of."""
    options: dict

    def points(self, partitions: int, threads: int = 1) -> medoid.Points:
        row = np.arange(len(self.vectors))
        listed = (row % 7 > 0) | (row < self.k)
        attributes = {"marked": self.marked, "one": 1, "weight": 1.0 + row % 3, "listed": listed}
        attributes["heavy"] = 1.0 * self.marked
        return medoid.Points(self.vectors, attributes=attributes, partitions=partitions, threads=threads)


def _directions(random: np.random.Generator, count: int, width: int) -> np.ndarray:
    return unit(random.standard_normal((count, width), np.float32))


def far_hubs(rows: int, dim: int, k: int, each: int, likeness: float = 0.37, seed: int = 0) -> Instance:
    """Ordinary candidates share only a topic with the target. A hub shares only its rows' subject."""
    random = np.random.default_rng(seed)
    vectors, subjects = np.zeros((rows + k * each, dim), np.float32), _directions(random, k, dim - TOPICS)
    vectors[:rows, :TOPICS] = _directions(random, rows, TOPICS)
    vectors[:k] = np.hstack([0.2 * vectors[:k, :TOPICS], 0.96**0.5 * subjects])
    topics = unit(
        _directions(random, k, TOPICS).repeat(each, 0) + 0.1 * _directions(random, k * each, TOPICS)
    )
    vectors[rows:] = np.hstack([likeness * topics, (1 - likeness**2) ** 0.5 * subjects.repeat(each, 0)])
    return Instance(
        vectors, k, np.arange(len(vectors)) >= rows, {"represent": "marked", "candidates": "@rest"}
    )


def avoided(instance: Instance) -> Instance:
    """The target's rows are avoided instead, and have all the weight."""
    return replace(instance, options={"avoid": "marked", "avoid_threshold": 0.999, "weight": "heavy"})


def served_stars(rows: int, dim: int, k: int, each: int, topic: float = 0.36, seed: int = 0) -> Instance:
    """Given points serve every row's topic. A hub shares only its rows' subject, and has another topic."""
    random, spokes, given = np.random.default_rng(seed), slice(k, k + k * each), 500
    topics, subjects = (
        _directions(random, rows + given, TOPICS),
        _directions(random, rows + given, dim - TOPICS),
    )
    subjects[spokes] = 0.6 * subjects[:k].repeat(each, 0) + 0.8 * subjects[spokes]
    of_hubs, subjects[rows:] = topics[:k].repeat(each, 0), 0
    topics[spokes] -= 2 * np.maximum((topics[spokes] * of_hubs).sum(1, keepdims=True), 0) * of_hubs
    vectors = unit(np.hstack([topic * topics, (1 - topic**2) ** 0.5 * subjects]))
    return Instance(vectors, k, np.arange(len(vectors)) >= rows, {"given_where": "marked"})


def with_copies(instance: Instance, rows: slice, copies: int, noise: float = 0.15, seed: int = 1) -> Instance:
    """Each of those rows gets so many near copies."""
    more = instance.vectors[rows].repeat(copies, 0)
    more = unit(more + noise * _directions(np.random.default_rng(seed), *more.shape))
    marked = np.append(instance.marked, np.zeros(len(more), bool))
    return replace(instance, vectors=np.vstack([instance.vectors, more]), marked=marked)


def near_copies(given: int, dim: int, k: int, cosine: float = 0.85, seed: int = 0) -> Instance:
    """Each given point has one near copy, and k rows are near nothing."""
    random = np.random.default_rng(seed)
    new, points, noise = (_directions(random, count, dim) for count in (k, given, given))
    vectors = np.vstack([new, unit(cosine * points + (1 - cosine**2) ** 0.5 * noise), points])
    return Instance(vectors, k, np.arange(len(vectors)) >= k + given, {"given_where": "marked"})


def _with_given(instance: Instance) -> Instance:
    return replace(instance, options=instance.options | {"given": range(instance.k, instance.k + 20)})


def _with_target(instance: Instance) -> Instance:
    return replace(instance, options=instance.options | {"represent": "listed"})


INSTANCES = {
    "target": lambda: far_hubs(300_000, 256, 2000, 10),
    "target-small-k": lambda: far_hubs(300_000, 256, 200, 100),
    "target-given": lambda: _with_given(far_hubs(300_000, 256, 2000, 10)),
    "avoid": lambda: avoided(far_hubs(300_000, 256, 2000, 10)),
    "stars": lambda: served_stars(150_000, 192, 50, 50),
    "stars-large-k": lambda: served_stars(150_000, 192, 1500, 50),
    "stars-large": lambda: served_stars(750_000, 192, 50, 1000),
    "stars-target": lambda: _with_target(served_stars(150_000, 192, 50, 60)),
    "copies": lambda: near_copies(50_000, 256, 200),
}
OPTIONS = {
    "plain": {},
    "rbf": {"objective": "rbf", "gamma": 0.8},
    "weight": {"weight": "weight"},
    "where": {"where": "listed"},
    "balance": {"balance": "one"},
}
ROUTES = {  # partitions, and what sends the rows that way
    "usual": (4, {}),
    "regions": (4, {"merge_capacity": 30_000}),
    "small-leaves": (100, {"merge_capacity": 30_000}),
    "hash": (20, {"merge_capacity": 60_000, "routing": "hash"}),
}


def cases(words: list[str]) -> Iterator[tuple[str, ...]]:
    return (case for case in itertools.product(INSTANCES, OPTIONS, ROUTES) if set(words) <= set(case))


@lru_cache(1)
def _instance(name: str) -> Instance:
    return INSTANCES[name]()


def run(name: str, option: str, route: str) -> str:
    instance, (partitions, routing) = _instance(name), ROUTES[route]
    points, options = instance.points(partitions), OPTIONS[option] | instance.options
    began = time.process_time()
    result = points.select(instance.k, **options, **routing)
    seconds = time.process_time() - began
    scored = {
        key: value for key, value in options.items() if not key.startswith(("avoid", "candidates", "bal"))
    }
    share = sum(result.gains) / sum(points.score(range(instance.k), **scored).gains)
    found = sum(each < instance.k for each in result.ids) / instance.k
    stages = " ".join(stage.name for stage in result.trace if stage.name.isalpha())
    return (
        f"{name:15} {option:8} {route:13} share {share:.3f}  planted {found:.2f}  {seconds:6.1f} s  {stages}"
    )


if __name__ == "__main__":
    logging.getLogger("medoid").setLevel(logging.ERROR)
    for case in cases(sys.argv[1:]):
        print(run(*case), flush=True)
