"""The panel's jobs. The held-out half has generators and seeds of its own, and is for final figures only."""

from dataclasses import dataclass, field, replace

import numpy as np

from bench.corpus import Corpus
from bench.generators import shapes, topics
from bench.panel.data import CorpusQuarter, Data, Embedded

HEADS = (10, 100, 1000, 2500)
SMALL_K = 300  # up to here one seed's luck shows, so a job is run with three
HALF = "float16"


@dataclass(frozen=True)
class Job:
    name: str
    data: Data
    k: int
    partitions: int
    objective: dict = field(default_factory=dict)
    options: dict = field(default_factory=dict)
    """Those that change the method, and not what is asked for."""
    given: int = 0
    """This many evenly spaced rows."""
    earlier: int = 0
    """So many picks of an earlier job are given. They vary with the release, so only costs compare."""
    picked: tuple[int, ...] = ()
    """Those picks, once they are known."""
    skipped: float = 0
    """The share of the rows, from the first on, that a filter leaves out."""
    target: int = 0
    """The last so many rows are to be represented, by picks from the others."""
    weighted: bool = False
    heads: bool = False
    """Whether the first picks are compared with jobs that ask for only so many."""
    quick: bool = False

    @property
    def rows(self) -> int:
        return len(self.data.stream)

    @property
    def seeds(self) -> range:
        is_helper = "@" in self.name or "/" in self.name  # a job for a head, or one that is only timed
        return range(3 if self.k <= SMALL_K and not is_helper else 1)

    def head_jobs(self) -> list["Job"]:
        sizes = HEADS if self.heads else ()
        return [replace(self, name=f"{self.name}@{k}", k=k, heads=False) for k in sizes]

    def given_rows(self) -> np.ndarray:
        if self.picked:
            return np.array(self.picked)
        return np.arange(self.given) * (self.rows // max(self.given, 1))

    def candidates(self) -> np.ndarray:
        rows = np.arange(int(self.skipped * self.rows), self.rows - self.target)
        return np.setdiff1d(rows, given, assume_unique=True) if len(given := self.given_rows()) else rows

    def demand(self) -> np.ndarray:
        """The rows that count in the value."""
        return np.arange(self.rows - self.target if self.target else int(self.skipped * self.rows), self.rows)

    def weights(self, rows: np.ndarray) -> np.ndarray:
        """Like counts of views: from 1 up, with a Pareto tail."""
        if not self.weighted:
            return np.ones(len(rows))
        return 1 / np.sqrt(self.data.stream.uniform("panel weight", rows, 1)[0].astype(np.float64))

    def attributes(self) -> dict[str, np.ndarray]:
        rows = np.arange(self.rows)
        placed = {"place": rows} if self.skipped or self.target else {}
        return placed | ({"views": self.weights(rows)} if self.weighted else {})

    def request(self) -> dict:
        request = self.objective | self.options
        if len(given := self.given_rows()):
            request["given"] = given
        if self.skipped:
            request["where"] = f"place >= {int(self.skipped * self.rows)}"
        if self.target:
            first = self.rows - self.target
            request |= {"candidates": f"place < {first}", "represent": f"place >= {first}"}
        if self.weighted:
            request["weight"] = "views"
        return request


def rbf(gamma: float) -> dict:
    return {"objective": "rbf", "gamma": gamma}


def coverage(threshold: float) -> dict:
    return {"objective": "coverage", "threshold": threshold}


def on(name: str, stream, *jobs: tuple) -> list[Job]:
    """Jobs on one data set, each as (the end of its name, k, partitions, further fields)."""
    data = Data(name, stream)
    return [Job(f"{name}-{end}", data, k, partitions, **more) for end, k, partitions, more in jobs]


HASH = {"routing": "hash"}
QUICK = {"quick": True}

TUNING = [
    *on("tail6m", topics.LongTail(6_400_000, 64, 1), ("k50000", 50_000, 32, {})),
    *on(
        "tail384",
        topics.LongTail(800_000, 384, 2, HALF),
        ("k25000", 25_000, 16, QUICK),
        ("k4000", 4000, 16, {}),
    ),
    *on("tail768", topics.LongTail(400_000, 768, 3, HALF, topics=5000), ("k10000", 10_000, 8, {})),
    *on(
        "manytopics",
        topics.LongTail(2_000_000, 64, 4, HALF, topics=100_000),
        ("k20000", 20_000, 200, {"heads": True}),
        ("k300", 300, 10, {}),
    ),
    *on(
        "fewtopics",
        topics.LongTail(1_600_000, 64, 5, HALF, topics=3000, noise=0.6),
        ("k10000", 10_000, 64, QUICK),
        ("hash", 2500, 64, {"options": HASH}),
    ),
    *on(
        "corpus1m",
        Corpus(1_000_000),
        ("k50000", 50_000, 1000, {}),
        ("capacity", 50_000, 100, {"options": {"merge_capacity": 900_000}} | QUICK),
    ),
    *on(
        "quarter",
        CorpusQuarter(),
        ("p1000", 50_000, 1000, {"heads": True}),
        ("p100", 50_000, 100, {}),
    ),
    *on("corpus3m", Corpus(3_200_000), ("k2500", 2500, 16, {})),
    *on(
        "blobs",
        topics.EvenBlobs(400_000, 384, 0, HALF),
        ("k10", 10, 8, {}),
        ("given", 1000, 8, {"given": 5000}),
    ),
    *on("cloud", shapes.Cloud(1_500_000, 96, 6, HALF), ("k5000", 5000, 1000, QUICK)),
    *on("copies", shapes.Duplicates(1_500_000, 96, 7, HALF), ("k10000", 10_000, 50, {})),
    *on(
        "spreads",
        topics.UnevenSpreads(1_200_000, 128, 8, HALF),
        ("k15000", 15_000, 24, QUICK),
        ("rbf", 3000, 24, {"objective": rbf(0.7)}),
    ),
    *on(
        "sheets",
        shapes.Sheets(1_500_000, 64, 9, HALF),
        ("k20000", 20_000, 100, QUICK),
        ("coverage", 500, 100, {"objective": coverage(0.98)}),
    ),
    *on("cone", shapes.Uncentred(100_000, 768, 10, HALF), ("k100", 100, 8, QUICK)),
    *on("norms", shapes.Unnormalised(1_200_000, 64, 11, HALF), ("rbf", 2000, 12, {"objective": rbf(0.1)})),
    *on(
        "domains",
        topics.Domains(1_500_000, 128, 12, HALF),
        ("filter", 10_000, 40, {"skipped": 0.3}),
        ("weights", 2000, 40, {"weighted": True} | QUICK),
        ("target", 500, 40, {"target": 4000}),
    ),
    *on(
        "sentences",
        Embedded("text384", 450_000, 384),
        ("k100", 100, 8, {}),
        ("k20000", 20_000, 8, {"heads": True} | QUICK),
        ("given", 1000, 8, {"given": 3000}),
        ("coverage", 2000, 8, {"objective": coverage(0.6)}),
    ),
    *on("tokens", Embedded("tokens384", 800_000, 384), ("k10000", 10_000, 32, {})),
]

HELD_OUT = [
    *on("taxonomy5m", topics.Taxonomy(5_000_000, 64, 101, HALF), ("k50000", 50_000, 250, {})),
    *on(
        "taxonomy256",
        topics.Taxonomy(900_000, 256, 102, HALF),
        ("k15000", 15_000, 12, {"heads": True}),
        ("k30", 30, 12, {}),
    ),
    *on(
        "subspaces",
        topics.Subspaces(1_600_000, 96, 103, HALF),
        ("k30000", 30_000, 80, {}),
        ("given", 2000, 80, {"given": 10_000}),
    ),
    *on(
        "documents",
        topics.Documents(2_000_000, 64, 104, HALF),
        ("k40000", 40_000, 1000, {}),
        ("hash", 3000, 40, {"options": HASH}),
    ),
    *on(
        "clips",
        topics.Clips(1_200_000, 128, 105, HALF),
        ("k25000", 25_000, 30, {}),
        ("coverage", 5000, 30, {"objective": coverage(0.9)}),
    ),
    *on(
        "activations",
        topics.Activations(500_000, 512, 106, HALF),
        ("k8000", 8000, 10, {}),
        ("rbf", 1000, 10, {"objective": rbf(0.004)}),
    ),
    *on(
        "modalities",
        topics.Modalities(400_000, 768, 107, HALF),
        ("k20000", 20_000, 16, {}),
        ("target", 1000, 16, {"target": 20_000}),
    ),
    *on(
        "heavycloud", shapes.HeavyCloud(1_500_000, 64, 108, HALF), ("weights", 6000, 500, {"weighted": True})
    ),
    *on("folded", shapes.Folded(2_000_000, 64, 109, HALF), ("filter", 12_000, 20, {"skipped": 0.25})),
    *on("boilerplate", shapes.Boilerplate(1_400_000, 96, 110, HALF), ("k10000", 10_000, 128, {})),
    *on(
        "phrases768",
        Embedded("text768", 100_000, 768),
        ("k200", 200, 8, {}),
        ("k5000", 5000, 8, {}),
    ),
    *on("tokens768", Embedded("tokens768", 300_000, 768), ("k12000", 12_000, 20, {"heads": True})),
]

LONG = [
    *on("corpus200m", Corpus(200_000_000), ("k50000", 50_000, 1000, {})),
    *on("tail200m", topics.LongTail(200_000_000, 64, 1), ("k50000", 50_000, 1000, {})),
    *on("corpus20m", Corpus(20_000_000), ("k50000", 50_000, 100, {})),
    *on(
        "tail20m",
        topics.LongTail(20_000_000, 64, 1),
        ("k50000", 50_000, 100, {}),
        ("k2500", 2500, 100, {}),
    ),
    *on("manytopics20m", topics.LongTail(20_000_000, 64, 4, topics=500_000), ("k50000", 50_000, 100, {})),
    *on("widetopics", topics.WideTopics(3_200_000, 768, 13, HALF), ("k50000", 50_000, 16, {})),
]
