"""The "frame" job. "draw" reads the sample: the rows with the lowest hashes in some partitions.

If a frame is known for a sample with that digest, "frame" only reports the digest. Otherwise it fits a small
frame by itself. For a large one, *voters* each take a part of the sample, in the stages "frame.*" before it.
"""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from xxhash import xxh3_128_digest, xxh3_128_hexdigest

from medoid.jobs.kind import Kind
from medoid.jobs.sweep import share_bytes
from medoid.jobs.tasks import Inputs, Job, Output, Pull, Reports, Stage, Task
from medoid.kernels.axes import WIDTHS
from medoid.rows.schema import VECTOR, to_matrix
from medoid.tree import frame

STAGES = ("draw", "frame")
"""The names of its stages, up to any dot."""
_SEEDS, _VOTES, _FINALISTS, _REVOTES = (
    f"frame.{name}" for name in ("seeds", "votes", "finalists", "revotes")
)
_MOST_VOTERS = 16  # one machine sends each the centres and gathers their votes, so more gain nothing
_LEAST_ROWS, _LEAST_SECONDS = 8192, 0.1  # of a voter
_PAIR_SECONDS = 1.5e-11  # for each dimension
_SEARCH_BYTES = 1200  # for each sampled row
_AXES_BYTES = 96 << 10  # for each dimension


class _Sample(NamedTuple):
    draws: list[tuple[int, int]]
    """Partitions, each with its rows."""
    voters: list[tuple[int, int]]
    """The range of each one's draws."""
    is_spread: bool
    """Each voter has one partition, and runs where that is."""


def _sample(job: Job, cells: int) -> _Sample:
    """Neighbouring partitions share machines, so they are taken only where one is too small for a voter."""
    total, partitions = sum(job.rows), len(job.rows)
    size = min(frame.sample_size(total, job.schema.dim), total)
    worthwhile = min(int(_seconds(job, cells, size) / _LEAST_SECONDS), size // _LEAST_ROWS)
    voters = min(worthwhile, partitions, _MOST_VOTERS) or 1
    draws = [(each * partitions // voters, size // voters) for each in range(voters)]
    if all(job.rows[partition] >= rows for partition, rows in draws):
        return _Sample(draws, list(itertools.pairwise(range(voters + 1))), True)
    ends = np.minimum(np.cumsum(job.rows), size)
    stops = np.unique(ends.searchsorted(np.arange(1, voters + 1) * size // voters) + 1).tolist()
    counts = np.diff(ends[: stops[-1]], prepend=0).tolist()
    return _Sample(list(enumerate(counts)), list(itertools.pairwise([0, *stops])), False)


def _cells(job: Job) -> int:
    return frame.cell_count(sum(job.rows), job.schema.dim)


def _seconds(job: Job, cells: int, rows: int) -> float:
    """For both of their votes."""
    return rows * frame.pairs_for(cells) * min(job.schema.dim, WIDTHS[-1]) * _PAIR_SECONDS


def next_stage(job: Job, reports: Reports) -> Stage | None:
    if "frame" in reports:
        return None
    cells = _cells(job)
    sample = _sample(job, cells)
    if "draw" not in reports:
        return _draws(job, sample)
    digest = xxh3_128_hexdigest(msgspec.msgpack.encode([cells, sample.voters, list(reports["draw"])]))
    if digest in job.options.get("known", ()):
        return Stage(name="frame", round=0, tasks=(Task(index=0, params=digest.encode()),))
    everyone, dim = (0, len(sample.voters)), job.schema.dim

    def stage(name: str, tasks: int, centres: str = "", votes: str = "") -> Stage:
        return Stage(name=name, round=0, tasks=tuple(task(each, centres, votes) for each in range(tasks)))

    def task(index: int, centres: str, votes: str) -> Task:
        own = sample.draws[slice(*sample.voters[index])]
        partition, rows = own[0][0], sum(count for _, count in (sample.draws if votes else own))
        pull = (
            Pull(votes, everyone, name="votes")
            if votes
            else Pull("draw", sample.voters[index], (0, 1), name="drawn")
        )
        return Task(
            index=index,
            partition=partition if sample.is_spread else None,
            head=0,
            pulls=(pull, *[Pull(centres, (0, 1), name="centres")] * bool(centres)),
            params=digest.encode(),
            memory=rows * (3 * dim + 100 if votes else 12 * dim + _SEARCH_BYTES)
            + (128 << 20)
            + (128 * cells + _AXES_BYTES) * dim,
            seconds=_seconds(job, cells, rows // _MOST_VOTERS if votes else rows) / (1 + bool(centres)),
        )

    if len(sample.voters) == 1:
        return stage("frame", 1)
    stages = (
        stage(_SEEDS, 1),
        stage(_VOTES, len(sample.voters), _SEEDS),
        stage(_FINALISTS, 1, _SEEDS, _VOTES),
        stage(_REVOTES, len(sample.voters), _FINALISTS),
        stage("frame", 1, _FINALISTS, _REVOTES),
    )
    return next(each for each in stages if each.name not in reports)


def stages(job: Job) -> Iterator[Stage]:
    reports: dict[str, list[bytes]] = {}
    while stage := next_stage(job, reports):
        yield stage
        reports[stage.name] = []


def _draws(job: Job, sample: _Sample) -> Stage:
    tasks = (
        Task(
            index=index,
            partition=partition,
            head=count if sample.is_spread else None,
            params=msgspec.msgpack.encode(None if count == job.rows[partition] else count),
            memory=share_bytes(job, 2 * job.rows[partition] + count) + (16 << 20),
            seconds=job.rows[partition] * 5e-8,
        )
        for index, (partition, count) in enumerate(sample.draws)
    )
    return Stage(name="draw", round=0, tasks=tuple(tasks), joins=not sample.is_spread)


def run_task(job: Job, stage_name: str, task: Task, inputs: Inputs) -> Output:
    if stage_name != "draw":
        return Output(_step(stage_name, _cells(job), inputs), task.params)
    assert inputs.share is not None
    first = inputs.share.select([VECTOR])[: msgspec.msgpack.decode(task.params)]
    digest = xxh3_128_digest(to_matrix(first[VECTOR]).ravel().view(np.uint8).data)
    return Output(first, digest, np.array([0, len(first)]))


def _step(name: str, cells: int, inputs: Inputs) -> pa.Table:
    if inputs.pulls("votes"):
        count = frame.finalists if name == _FINALISTS else frame.winners
        return count(inputs.table("centres"), inputs.tables("votes"), cells, inputs.threads)
    if not inputs.pulls("drawn"):
        return pa.table({})
    sample = to_matrix(inputs.joined("drawn")[VECTOR])
    if inputs.pulls("centres"):
        return frame.votes(inputs.table("centres"), sample, inputs.threads)
    return (frame.seeds if name == _SEEDS else frame.fit_frame)(sample, cells, inputs.threads)


KIND = Kind(next_stage, run_task, makes_frame=True)
