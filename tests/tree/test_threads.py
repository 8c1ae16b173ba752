"""On every route, each task's output is the same bytes on any number of threads.

Random shares are alike, so their leaves nearly always decide alike. Here each share has data of its own kind.
"""

import hashlib
import zlib
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from medoid.greedy.tuning import TUNING as GREEDY
from medoid.jobs import plan
from medoid.jobs.select import leaves
from medoid.jobs.select.groups import by_group
from medoid.rows.ipc import encode_table
from medoid.rows.schema import VECTOR, from_matrix
from medoid.tree import target
from medoid.tree.leaf import coreset
from medoid.tree.tuning import TUNING
from tests.support.snapshot import Snapshot
from tests.support.tuning import tuned, with_small_challenges

ROWS, DIM, PARTITIONS, K = 12_000, 64, 4, 60
THREADS = 1, 3, 16
NOISE = ROWS, 1.0
MOSTLY_NOISE = [NOISE, NOISE, (4, 0.1), NOISE]
MIXES = {  # the objective; for each share, its clusters and their width; on what the leaves must disagree
    "bits": ({}, [(8, 0.6), (20, 0.25), (3, 0.2), NOISE], {"bits", "safe"}),
    "float32": ({}, [(8, 0.6), (2, 0.001), (3, 0.2), NOISE], {"bits", "float32", "safe"}),
    "rbf hubs": ({"objective": "rbf", "gamma": 3.0}, MOSTLY_NOISE, {"safe"}),
    "coverage hubs": ({"objective": "coverage", "threshold": 0.8}, MOSTLY_NOISE, {"float32", "safe"}),
}
ROUTES = {  # the request, the stages, and words of their reasons
    "all rows": ({}, "leaf root", "can take all"),
    "core-sets": ({"merge_capacity": 11_500}, "leaf root", "can take the picks"),
    "by region": ({"merge_capacity": 1000}, "leaf merge root", "by their edges"),
    "by hash": ({"merge_capacity": 1000, "routing": "hash"}, "leaf merge root", "all the mergers' offers"),
    "for a target": (
        {"merge_capacity": 1000, "candidates": "row >= 3000", "represent": "row < 3000"},
        *("target target.end leaf root", "every leaf receives"),
    ),
    "little demand": (
        {"merge_capacity": 1000, "weight": "w"},
        "leaf target.end leaf.target root",
        "a few rows",
    ),
    "avoiding": (
        {"merge_capacity": 1000, "avoid": "row < 600", "avoid_threshold": 1.0},
        *("leaf merge root", "by their edges"),
    ),
    "quotas": ({"merge_capacity": 1000, "balance": "label"}, "leaf root", "core-set of 4"),
}


def unit(vectors):
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True)


def snapshot_of(kinds, seed):
    rng = np.random.default_rng(seed)
    snapshot, shares = Snapshot(ROWS, PARTITIONS, dim=DIM, weights=1.0 * (np.arange(ROWS) % 100 == 0)), []
    for size, (clusters, width) in zip(np.diff(snapshot.offsets), kinds, strict=True):
        centres = unit(rng.standard_normal((clusters, DIM)))[rng.integers(clusters, size=size)]
        shares.append(unit(centres + width * unit(rng.standard_normal((size, DIM)))).astype(np.float32))
    place = snapshot.table.schema.get_field_index(VECTOR)
    snapshot.table = snapshot.table.set_column(place, VECTOR, from_matrix(np.concatenate(shares)))
    return snapshot


def run(snapshot, job, threads):
    """A digest of each task's output, the stages, and what the leaves decided."""
    digests, stages, run_task, trial = {}, [], plan.run_task, target.trial
    decided = {"bits": set(), "float32": set(), "safe": set()}

    def task_on_threads(job, stage, task, inputs):
        # Left alone, a small job would give each task one thread.
        output = run_task(job, stage, task, replace(inputs, threads=threads))
        parts = encode_table(output.table), output.report, np.asarray(output.offsets, float)
        digests[stage, task.index] = [hashlib.sha256(part).hexdigest() for part in parts]
        return output

    def watched_coreset(*arguments):
        core = coreset(*arguments)
        is_float = core.sample.space.centre is None
        decided["bits"] |= set() if is_float else {core.bits}
        decided["float32"].add(is_float)
        decided["safe"].add(core.evidence.is_safe)
        return core

    def watched_trial(problem, *arguments):
        sums = trial(problem, *arguments)
        decided["safe"].add(problem.pooled(*sums).is_safe)
        return sums

    with (
        tuned(TUNING, least_candidates=2000, rows=(8000, 8000), judge_rows=2048),
        tuned(GREEDY, least_pairs=1 << 24, least_rows=8192, exact_pairs=1 << 16),
        mock.patch.object(plan, "run_task", task_on_threads),
        mock.patch.object(leaves, "coreset", watched_coreset),
        mock.patch.object(by_group, "coreset", watched_coreset),
        mock.patch.object(target, "trial", watched_trial),
    ):
        snapshot.run(job, min(threads, 2), stages.append)
    return digests, stages, decided


@pytest.mark.parametrize("mix", MIXES)
@pytest.mark.parametrize("route", ROUTES)
def test_every_task_gives_the_same_bytes_on_any_threads(route, mix):
    (request, names, words), (objective, kinds, disputed) = ROUTES[route], MIXES[mix]
    seed = zlib.crc32(f"{route} {mix}".encode())
    snapshot = snapshot_of(kinds, seed)
    job = snapshot.job("select", k=K, seed=seed, **objective, **request)
    (digests, stages, decided), *others = (run(snapshot, job, threads) for threads in THREADS)
    for other in others:
        assert other[0] == digests

    reasons = " ".join(stage.reason for stage in stages)
    assert [stage.name for stage in stages if stage.reason] == names.split() and words in reasons
    # With all rows a leaf decides nothing, and for a target it only judges a trial.
    disputed = {"all rows": set(), "for a target": {"safe"}}.get(route, disputed)
    assert {name for name, choices in decided.items() if len(choices) > 1} >= disputed, decided
    if route in ("core-sets", "by region", "by hash", "for a target"):
        assert ("hubs are searched for" in reasons) == mix.endswith("hubs")


@pytest.mark.parametrize("dim", [DIM, 300])
def test_challengers_give_the_same_bytes_on_any_threads(dim):
    snapshot = Snapshot(ROWS, PARTITIONS, dim=dim)
    job = snapshot.job("select", k=5, where="row > 100")
    with with_small_challenges():
        (digests, stages, _), *others = (run(snapshot, job, threads) for threads in THREADS)
    assert "challenge" in [stage.name for stage in stages]
    assert all(other[0] == digests for other in others)
