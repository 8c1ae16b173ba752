"""One run of one job, by medoid, by greedy or by chance. Only medoid's own answer comes from its code."""

import math
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
from threadpoolctl import threadpool_limits

from bench import check
from bench.oracles.staged import staged_greedy
from bench.panel.jobs import SMALL_K, Job
from bench.panel.meter import metered
from bench.panel.streamed import StreamedPoints
from medoid import Points

CHECK_WORK, RANDOM_WORK = 2e11, 4e11  # multiplications; beyond these a value is estimated on a sample
LEAST_WORK_A_ROW = 30_000  # reading or making a row costs as much
CHECKED_HEAD = 10
SAMPLE_SEED = 2**40  # not a random subset's seed, or the sample would hold that subset
STANDARD_ERRORS = 5
LISTS_A_THREAD = 1.8e9  # bytes, for greedy


class Wrong(Exception):
    """An answer that fails the independent check."""


def value_of(
    job: Job, vectors, picks: np.ndarray, work: float = math.inf, threads: int = 1
) -> tuple[float, float]:
    """The value of the picks with the given points, and its standard error, which is 0 if it is exact."""
    chosen, demand = vectors[np.append(job.given_rows(), picks)], job.demand()
    count = int(min(len(demand), work / max(chosen.size, LEAST_WORK_A_ROW)))
    rows = np.sort(np.random.default_rng(SAMPLE_SEED).choice(demand, count, replace=False))
    parts = np.array_split(rows, -(-count // check.POINTS_A_TASK))
    with ThreadPoolExecutor(threads) as pool:
        scores = pool.map(lambda part: check.scores(vectors[part], chosen, **job.objective), parts)
    scores = np.concatenate(list(scores))
    scores *= job.weights(rows)
    error = scores.std() * math.sqrt((1 - count / len(demand)) / count)
    return float(scores.mean() * len(demand)), float(error * len(demand))


def verify(
    job: Job, vectors, picks: np.ndarray, gains: np.ndarray, value: float, work: float, threads: int = 1
) -> None:
    """Where the whole list is checked only on a sample, its head is checked apart, on far more rows."""
    if not len(picks) == len(set(picks)) == job.k or not np.isin(picks, job.candidates()).all():
        raise Wrong(f"the {len(picks):,} picks are not {job.k:,} distinct candidates")
    for count in {job.k, min(job.k, CHECKED_HEAD)}:
        claimed = value - math.fsum(gains[count:])
        checked, error = value_of(job, vectors, picks[:count], work, threads)
        if not math.isclose(claimed, checked, rel_tol=1e-9, abs_tol=STANDARD_ERRORS * error):
            raise Wrong(f"the first {count:,} picks are worth {checked!r} ± {error:.3g}, not {claimed!r}")


def missed_topics(job: Job, picks: np.ndarray) -> dict:
    """A topic is small if a random subset is expected to have less than one of its rows."""
    stream, demand = job.data.stream, job.demand()
    if job.target or stream.topic(picks) is None:
        return {}
    parts = np.array_split(demand, 1 + len(demand) // 1_000_000)
    sizes = np.bincount(np.concatenate([stream.topic(part) for part in parts]))
    small = np.flatnonzero((sizes > 0) & (sizes < len(demand) / job.k))
    picked = stream.topic(np.append(job.given_rows(), picks))
    return {"small_topics": len(small), "missed": len(np.setdiff1d(small, picked))}


def by_medoid(job: Job, vectors, seed: int, threads: int, exact: bool) -> dict:
    if job.data.is_streamed:
        points = StreamedPoints(vectors, job.partitions, threads)
        result, costs = metered(points, job.k, points.generating, seed=seed, **job.request())
    else:
        points = Points(vectors, attributes=job.attributes(), partitions=job.partitions, threads=threads)
        if job.earlier:
            job = replace(job, picked=tuple(points.select(job.earlier, seed=seed).ids))
        result, costs = metered(points, job.k, seed=seed, **job.request())
    if len(given := job.given_rows()):
        began = time.process_time()
        points.score(given, **job.objective)
        costs["scoring_given"] = time.process_time() - began
    del points

    picks, gains = np.array(result.ids), np.array(result.gains)
    verify(job, vectors, picks, gains, result.value, math.inf if exact else CHECK_WORK, threads)
    heads = {head.name: result.value - math.fsum(gains[head.k :]) for head in job.head_jobs()}
    return {"value": result.value, "heads": heads} | missed_topics(job, picks) | costs


def by_chance(job: Job, vectors, seed: int, threads: int, exact: bool) -> dict:
    random, candidates = np.random.default_rng(seed), job.candidates()
    draws = [random.choice(candidates, job.k, replace=False) for _ in range(12 if job.k <= SMALL_K else 2)]
    values = [
        value_of(job, vectors, picks, math.inf if exact else RANDOM_WORK, threads)[0] for picks in draws
    ]
    return {"value": float(np.mean(values))} | missed_topics(job, draws[0])


def by_greedy(job: Job, vectors: np.ndarray, seed: int, threads: int, exact: bool) -> dict:
    rows = job.candidates(), job.demand(), job.weights(job.demand()), job.given_rows()
    picks = staged_greedy(vectors, job.k, *rows, threads, LISTS_A_THREAD * threads, **job.objective)
    return {"value": value_of(job, vectors, picks, threads=threads)[0]} | missed_topics(job, picks)


METHODS = {"medoid": by_medoid, "random": by_chance, "greedy": by_greedy}


def fingerprint(job: Job, vectors) -> float:
    """Tells if a job or its data has changed. Unlike a hash, it survives an embedding's last bits."""
    rows = job.demand()[:: len(job.demand()) // 1024 + 1]
    picks = np.append(job.given_rows()[:16], job.candidates()[:: job.rows // 64 + 1])
    scores = check.scores(vectors[rows], vectors[picks]) * job.weights(rows)
    numbers = [job.k, job.partitions, *(n for n in job.objective.values() if not isinstance(n, str))]
    return float(scores.mean() * math.prod(numbers))


def measure(method: str, job: Job, seed: int, threads: int, exact: bool) -> dict:
    with threadpool_limits(1):
        vectors, began = job.data.load(), time.monotonic()
        figures = METHODS[method](job, vectors, seed, threads, exact)
        return figures | {"fingerprint": fingerprint(job, vectors), "seconds": time.monotonic() - began}
