"""Requests that must not cost much more than the plain job with k = 1,000 on the same rows."""

from collections.abc import Iterable, Iterator
from dataclasses import replace

from bench.generators import topics
from bench.panel.data import Data, Embedded
from bench.panel.jobs import HALF, Job, coverage

PLAIN_K = 1000
LIMITS = {"k": 1, "given": 2, "batch": 2, "coverage": 3}


def _family(name: str, stream, partitions: int, given: int, *thresholds: float, quick=False) -> list[Job]:
    plain = Job(f"{name}/plain", Data(name, stream), PLAIN_K, partitions, quick=quick)
    changes = {f"k={k}": {"k": k} for k in (10, 100)}
    changes[f"given={given}"] = {"given": given}
    changes["batch=4"] = {"earlier": 3 * PLAIN_K}
    changes |= {f"coverage={threshold}": {"objective": coverage(threshold)} for threshold in thresholds}
    return [plain, *(replace(plain, name=f"{name}/{end}", **change) for end, change in changes.items())]


CLIFFS = [
    *_family("blobs", topics.EvenBlobs(400_000, 384, 0, HALF), 2, 5000, 0.5, 0.8, quick=True),
    *_family("sentences", Embedded("text384", 450_000, 384), 3, 20_000, 0.6, 0.8),
    *_family("tail384", topics.LongTail(800_000, 384, 2, HALF), 4, 20_000, 0.7, 0.8),
    *_family("tail1m", topics.LongTail(1_000_000, 64, 13, HALF), 5, 50_000, 0.8),
    *_family("manytopics", topics.LongTail(2_000_000, 64, 4, HALF, topics=100_000), 10, 20_000, 0.8, 0.9),
]


def lines(rows: Iterable[dict]) -> Iterator[str]:
    """Scoring the given points once cannot be avoided, so its time is taken off."""
    named, over = {row["job"]: row for row in rows if "cpu" in row}, []
    yield f"{'job':26}   CPU s  less scoring given  x plain  limit"
    for name, row in named.items():
        data, _, change = name.partition("/")
        if change != "plain" and (plain := named.get(f"{data}/plain")):
            own, limit = row["cpu"] - row.get("scoring_given", 0), LIMITS[change.partition("=")[0]]
            over += [name] * (own > limit * plain["cpu"])
            yield f"{name:26} {row['cpu']:7.1f} {own:19.1f} {own / plain['cpu']:8.2f} {limit:6}"
    yield f"over the limit: {' '.join(over) or 'none'}"
