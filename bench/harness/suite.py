"""The data sets and jobs on which quality is measured."""

import argparse
import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache

import numpy as np

from bench.generators import real, shapes
from bench.generators.corpus import Corpus
from bench.generators.stream import Stream
from bench.oracles import check

OBJECTIVES = ("cosine", "rbf", "coverage")
MOST_PARTITIONS, POINTS_PER_PICK = 1000, 4
GIVEN = 200  # points, in a job that has any
ALL_ROWS = slice(None)


@dataclass(frozen=True)
class DataSet:
    name: str
    source: Callable
    ks: tuple[int, ...]  # each is run with each objective
    # Chosen by the data's scale alone, so that a random subset scores neither near 0 nor near 1.
    gamma: float
    threshold: float
    held_out: bool = False  # never used for tuning
    step: int = 1  # between the source's rows that are used
    more: tuple[str, ...] = ()  # further jobs, as "objective k [filter|weights|given]"

    @cached_property
    def shape(self) -> tuple[int, int]:
        """Real data is built by the first call, so that workers do not all build it at once."""
        source = self.source()
        return len(source) // self.step, source[:1].shape[1]

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def large(self) -> bool:
        return self.shape[0] > 1_000_000

    def load(self) -> np.ndarray:
        """Rounded to float16, which hides most last-bit differences between CPUs' embeddings."""
        return self.source()[:: self.step].astype(np.float16)

    def cases(self) -> list["Case"]:
        jobs = [(name, k) for name in OBJECTIVES for k in self.ks] + [job.split() for job in self.more]
        cases = [Case(self, name, int(k), *twist) for name, k, *twist in jobs]
        return sorted(cases, key=lambda case: (case.twist, OBJECTIVES.index(case.objective_name), case.k))


@lru_cache(maxsize=1)
def load_large(data: DataSet) -> np.ndarray:
    """Making a large data set can take longer than its jobs, which follow each other."""
    return data.load()


FULL = (
    DataSet("text64", lambda: real.load("text64"), (10, 167, 2600, 20_000), 1.3, 0.63),
    DataSet("pixels784", lambda: real.load("pixels784"), (17, 270, 2000), 0.054, 0.955),
    DataSet("blobs", lambda: shapes.Blobs(400_000, 64, 1), (10, 100, 1500), 1.6, 0.72),
    DataSet("rare", lambda: shapes.Rare(400_000, 64, 2), (10, 100, 1500), 2.5, 0.89),
    DataSet("duplicates", lambda: shapes.Duplicates(400_000, 96, 3), (10, 100, 1500), 1.5, 0.7),
    DataSet("uncentred768", lambda: shapes.Uncentred(120_000, 768, 4), (30, 450), 0.59, 0.935),
    DataSet("uniform", lambda: shapes.Uniform(400_000, 16, 5), (100, 1500), 1.8, 0.74),
    DataSet("text384", lambda: real.load("text384")[::4], (10, 41, 650, 5000), 0.89, 0.46, held_out=True),
    DataSet("images512", lambda: real.load("images512"), (17, 270, 2000), 0.036, 0.87, held_out=True),
    DataSet(
        "unnormalised",
        lambda: shapes.Unnormalised(400_000, 48, 6),
        (10, 100, 1500),
        0.15,
        0.56,
        held_out=True,
    ),
)

# More rows than one task takes, so the leaves send core-sets with the default settings.
LARGE = (
    DataSet("corpus4m", lambda: Corpus(4_000_000), (100, 1000), 1.1, 0.56),
    DataSet("corpus10m", lambda: Corpus(10_000_000), (), 1.1, 0.56, more=("cosine 500", "cosine 2500")),
    DataSet("tokens384", lambda: real.load("tokens384"), (100,), 0.05, 0.5, more=("cosine 500",)),
    DataSet("cloud24", lambda: shapes.Cloud(2_000_000, 24, 8), (100, 500), 1.8, 0.78),
    DataSet(
        "rare2m",
        lambda: shapes.Rare(2_000_000, 64, 9),
        (),
        2.5,
        0.89,
        more=("cosine 500 given", "rbf 500 filter"),
    ),
    DataSet("sheets2m", lambda: shapes.Sheets(2_000_000, 64, 7), (100, 500), 25, 0.984, held_out=True),
    DataSet(
        "tokens768",
        lambda: real.load("tokens768"),
        (100,),
        0.005,
        0.8,
        held_out=True,
        more=("cosine 300",),
    ),
    DataSet(
        "cloud48",
        lambda: shapes.Cloud(2_000_000, 48, 10),
        (100, 500),
        1.35,
        0.7,
        held_out=True,
        more=("cosine 2000",),
    ),
    DataSet(
        "blobs2m",
        lambda: shapes.Blobs(2_000_000, 32, 11),
        (),
        1.6,
        0.76,
        held_out=True,
        more=("cosine 1000 weights", "rbf 1000 given", "coverage 1000 filter"),
    ),
    DataSet(
        "duplicates2m",
        lambda: shapes.Duplicates(2_000_000, 48, 12),
        (),
        1.3,
        0.62,
        held_out=True,
        more=("cosine 1000 filter", "coverage 1000 given"),
    ),
)

# Thinned copies, (step, ks), for a quick run. Exact greedy on them takes only minutes on a CPU.
THINNED = {
    "text64": (5, (10, 33, 520, 4000)),
    "pixels784": (2, (10, 130, 800)),
    "corpus4m": (50, (20, 300, 2000)),
    "blobs": (5, (20, 300, 2000)),
    "rare": (5, (20, 300, 2000)),
    "duplicates": (5, (20, 300, 2000)),
    "uncentred768": (4, (10, 115)),
    "uniform": (5, (20, 300, 2000)),
    "text384": (4, (10, 160, 1000)),
    "images512": (2, (10, 130, 800)),
    "unnormalised": (5, (20, 300, 2000)),
    "sheets2m": (25, (20, 300, 2000)),
}
SMALL = tuple(
    replace(data, name=f"{data.name}/{step}", step=step, ks=ks)
    for name, (step, ks) in THINNED.items()
    for data in FULL + LARGE
    if data.name == name
)
DATA_SETS = SMALL + FULL + LARGE
SIZES = {"small": SMALL, "full": FULL + LARGE, "large": LARGE}


@dataclass(frozen=True)
class Case:
    data: DataSet
    objective_name: str
    k: int
    twist: str = ""  # or "filter", "weights" or "given"

    @property
    def objective(self) -> dict:
        parameters = {"rbf": {"gamma": self.data.gamma}, "coverage": {"threshold": self.data.threshold}}
        return {"objective": self.objective_name, **parameters.get(self.objective_name, {})}

    @property
    def label(self) -> str:
        return " ".join(map(str, self.objective.values())) + f" k={self.k} {self.twist}".rstrip()

    # Rows are often sorted by source, so leaving out the first third changes the distribution.
    def eligible(self, points: int) -> np.ndarray:
        return np.arange(points // 3 if self.twist == "filter" else 0, points)

    def weights(self, points: int) -> np.ndarray:
        """What each row counts for in the value."""
        rows = np.arange(points)
        counted = rows >= (points // 3 if self.twist in ("filter", "weights") else 0)
        spread = Stream(points, 1, 0).normal("weight", rows)[:, 0] if self.twist == "weights" else 0
        return counted * np.exp(spread, dtype=np.float64)

    def given(self, points: int) -> np.ndarray:
        return np.arange(GIVEN if self.twist == "given" else 0) * (points // GIVEN)

    def request(self, points: int) -> dict:
        """The job's options, on rows whose attribute `w` holds `weights`."""
        twists = {
            "filter": {"where": "w > 0"},
            "weights": {"weight": "w"},
            "given": {"given": self.given(points)},
        }
        return self.objective | twists.get(self.twist, {})

    def value(self, vectors: np.ndarray, rows: np.ndarray, workers: int = -1, among=ALL_ROWS) -> float:
        """The value of the picked rows, computed without medoid."""
        picks, weights = vectors[np.append(self.given(len(vectors)), rows)], self.weights(len(vectors))
        return check.value(vectors[among], picks, weights=weights[among], workers=workers, **self.objective)

    def partitions(self, points: int) -> int:
        """As at full size: 4 points for each pick in a partition, unless that takes over 1,000 of them."""
        return min(MOST_PARTITIONS, points // (POINTS_PER_PICK * self.k))

    def root_input(self, points: int) -> int:
        """The picks that a merger and the root each get in a tree of the full size's proportions."""
        return math.ceil(math.sqrt(self.partitions(points))) * self.k


def add_filters(parser: argparse.ArgumentParser) -> None:
    names = [data.name for data in DATA_SETS]
    parser.add_argument("--data", nargs="+", choices=[*names, "tuning", "held-out"], default=names)
    parser.add_argument(
        "--size", choices=SIZES, help="only the thinned data sets, the rest, or those of over a million rows"
    )
    parser.add_argument("--objective", nargs="+", choices=OBJECTIVES, default=OBJECTIVES)
    parser.add_argument("--min-k", type=int, default=1)
    parser.add_argument("--max-k", type=int, default=math.inf)


def chosen(options: argparse.Namespace) -> dict[DataSet, list[Case]]:
    cases: dict[DataSet, list[Case]] = {}
    for data in SIZES.get(options.size, DATA_SETS):
        if {data.name, "held-out" if data.held_out else "tuning"} & set(options.data):
            for case in data.cases():
                if case.objective_name in options.objective and options.min_k <= case.k <= options.max_k:
                    cases.setdefault(data, []).append(case)
    return cases
