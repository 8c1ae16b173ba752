"""Seeded planted instances that mix whatever may mislead a summary. `bench.worst` searches them.

    trap = Trap(draw(7, dim=256))            # or Trap(Recipe(star=3, k=2000))
    share, result = trap.run()

The best picks are mostly the hubs of stars: a hub serves all its spokes, which hardly serve each other.
The groups lie far apart, so greedy takes the k that are worth most. Their value is the floor.
Under cosine and rbf the groups also serve each other a little, so the floor is less exact.
"""

import math
import random
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, fields

import numpy as np

import medoid
from bench.generators.stream import unit
from bench.planted import Planted

MOST_NUMBERS = 1e9  # in a drawn instance: 2 GB
ROWS_AT_ONCE = 1 << 15
TIGHT = 1 / 60  # a tight cluster's width, against a star's


@dataclass(frozen=True)
class Recipe:
    seed: int = 0
    rows: int = 2_000_000  # those that no group takes are noise
    dim: int = 64
    k: int = 100
    partitions: int = 0  # 0 is the default, here and in the next
    merge_capacity: int = 0
    routing: str = "region"
    objective: str = "coverage"
    cosine: float = 0.71  # of a spoke to its hub
    margin: float = 0.04  # the threshold lies this part of 1 - cosine under it
    reach: float = 0.2  # a spoke's score under rbf, which sets gamma
    star: int = 20  # points in each of k stars, with the hub
    taper: float = 0.0  # the i-th star has (k / i) ** taper times as many
    huddle: float = 0.0  # the cosine between any two stars' centres; every group shrinks to match
    clump: int = 1  # each spoke is one of so many near copies
    hollow: int = 0  # further stars, twice as large, with no hub
    misses: int = 0  # further stars, four times as large, whose spokes lie the margin under the threshold
    taken: int = 0  # further stars, twice as large, whose hubs are given
    decoys: int = 0  # tight clusters, which any member serves
    decoy_size: int = 2
    decoy_width: float = (
        0.0  # against a star's. Up to 0.5 a member still covers most of it, from many regions
    )
    blobs: int = 0  # large tight clusters, which together hold `blob_share` of the rows
    blob_share: float = 0.5
    blob_role: str = "plain"  # or "given", "filtered", "weightless"
    crowd: float = 0.0  # the cosine between any two points of the noise; every group shrinks to match
    noise_weight: float = 1.0
    hub_weight: float = 1.0
    tail: float = 0.0  # weights are multiplied by uniform ** -tail; from 0.5 their variance is infinite
    noise_kept: float = 1.0  # the share of the noise that passes the filter
    filter: str = "where"  # the option that takes it: or "candidates", "represent"
    balance: int = 0  # the stars, and all else, are dealt to so many equal quotas

    def __str__(self) -> str:
        changed = (field.name for field in fields(self) if getattr(self, field.name) != field.default)
        return " ".join(f"{name}={getattr(self, name)}" for name in changed)


def loosest_cosine(rows: int, dim: int) -> float:
    """Below this, a point would cover strangers by chance, and small stars would be no better than noise."""
    return math.sqrt(1 - rows ** (-2 / (dim - 1)))


def draw(seed: int, /, **fixed) -> Recipe:
    """A random recipe with the fixed fields. The others are drawn to suit them."""
    chance, recipe = random.Random(seed), {"seed": seed} | fixed

    def one_of(name: str, *options):
        return recipe.setdefault(name, chance.choice(options))

    dim = one_of("dim", 16, 32, 64, 64, 128, 256, 384, 768)
    rows = one_of(
        "rows", *(n for n in (1_200_000, 2_000_000, 4_000_000, 8_000_000) if n * dim <= MOST_NUMBERS)
    )
    k = one_of("k", *(k for k in (1, 10, 30, 100, 100, 300, 1000, 2000, 5000, 13_000) if k <= rows // 90))
    one_of("partitions", 0, 0, 0, 4, 64, 1000)
    objective = one_of("objective", "coverage", "coverage", "rbf", "cosine")
    tightness = (0.9, 0.95) if objective == "rbf" else (0.5, 0.6, 0.71, 0.71, 0.85)
    one_of("cosine", *(round(max(cosine, loosest_cosine(rows, dim)), 3) for cosine in tightness))
    reach = one_of("reach", 0.1, 0.2, 0.3) if objective == "rbf" else 1

    blobs = one_of("blobs", 0, 0, 0, 1, 1, max(1, k // 2))
    room = rows * (1 - (one_of("blob_share", 0.3, 0.55, 0.9) if blobs else 0))
    if blobs:
        one_of("blob_role", "plain", "given", "given", "filtered", "weightless")
    # The stars take at most about a tenth of the room, and each other kind a fifth or more.
    sizes = [round(size / reach) for size in (3, 4, 5, 8, 13, 40, 100, 400, 2000)]
    star = one_of("star", *([size for size in sizes if k * size <= room / 10] or [3]))
    one_of("taper", 0.0, 0.0, 0.0, 0.5)
    one_of("clump", 1, 1, 1, max(1, int(star * reach / 6)))
    one_of("hollow", 0, 0, min(4 * k, int(room / 10 / star)))
    one_of("taken", 0, 0, 0, min(k, int(room / 20 / star)))
    decoy_size = one_of(
        "decoy_size", *(max(2, int(star * reach * part)) for part in (0.03, 0.12, 0.25, 0.45))
    )
    most_decoys = int(0.45 * room / decoy_size)
    one_of("decoys", 0, min(30 * k, most_decoys), most_decoys)

    # Under cosine any k picks serve the noise alike, which would drown the stars.
    one_of("noise_weight", *((0.0, 0.0, 0.001) if objective == "cosine" else (1.0, 1.0, 1.0, 0.0, 0.01)))
    one_of("hub_weight", 1.0, 1.0, 1.0, 0.0)
    one_of("tail", 0.0, 0.0, 0.0, 0.3, 0.7)
    one_of("noise_kept", 1.0, 1.0, 1.0, 0.6, 0.05)
    if objective != "cosine":
        one_of("huddle", 0.0, 0.0, 0.0, 0.6, 0.99)
    if objective == "coverage":
        one_of("margin", 0.04, 0.04, 0.002)
        one_of("misses", 0, 0, min(k, int(room / 40 / star)))
    if objective != "cosine" and not recipe["huddle"]:
        one_of("crowd", 0.0, 0.0, 0.0, 0.99, 0.999)
    one_of("decoy_width", 0.0, 0.0, 0.2, 0.45)
    one_of("routing", "region", "region", "region", "hash")
    one_of("filter", "where", "where", "where", "where", "candidates", "represent")
    one_of("balance", 0, 0, 0, 0, *(parts for parts in (1, 10) if k % parts == 0))
    return Recipe(**recipe)


class Trap(Planted):
    """Groups in a row, each starting with its centre, then noise."""

    def __init__(self, recipe: Recipe) -> None:
        super().__init__(recipe.rows, recipe.dim, recipe.seed, "float16")
        self.recipe, self.k = recipe, recipe.k
        self.gap = (1 - recipe.cosine) * (1 - recipe.huddle) * (1 - recipe.crowd)  # 1 - a spoke's cosine
        sizes = {
            "star": recipe.star * (recipe.k / np.arange(1, recipe.k + 1)) ** recipe.taper,
            "hollow": np.full(recipe.hollow, 2 * recipe.star),
            "miss": np.full(recipe.misses, 4 * recipe.star),
            "taken": np.full(recipe.taken, 2 * recipe.star),
            "decoy": np.full(recipe.decoys, recipe.decoy_size),
            "blob": np.full(recipe.blobs, recipe.blob_share * recipe.rows / max(1, recipe.blobs)),
        }
        self.kinds = np.repeat([*sizes, "noise"], [*map(len, sizes.values()), 1])
        self.starts = np.append(0, np.concatenate([*sizes.values()]).astype(np.int64).cumsum())
        if self.starts[-1] > recipe.rows:
            raise ValueError(f"the groups need {self.starts[-1]:,} rows, and there are {recipe.rows:,}")
        parameters = {
            "coverage": {"threshold": 1 - self.gap * (1 + recipe.margin)},
            "rbf": {"gamma": -math.log(recipe.reach) / (2 * self.gap)},
            "cosine": {},
        }
        self.objective = {"objective": recipe.objective, **parameters[recipe.objective]}

    def _group_of(self, ids: np.ndarray) -> np.ndarray:
        return np.searchsorted(self.starts, ids, "right") - 1

    def centres(self, groups: np.ndarray) -> np.ndarray:
        centres, huddle = super().centres(groups), self.recipe.huddle
        if crowd := self.recipe.crowd:
            axis = self.direction("crowd", np.arange(1))
            centres[groups < 0] = unit(crowd**0.5 * axis + (1 - crowd) ** 0.5 * centres[groups < 0])
        if huddle:
            stars = self.k + self.recipe.hollow + self.recipe.misses + self.recipe.taken
            is_star, axis = (groups >= 0) & (groups < stars), self.direction("huddle", np.arange(1))
            centres[is_star] = unit(huddle**0.5 * axis + (1 - huddle) ** 0.5 * centres[is_star])
        return centres

    def make(self, ids: np.ndarray) -> np.ndarray:
        groups = self._group_of(ids)
        kinds, starts = self.kinds[groups], self.starts[groups]
        if (kinds == "noise").all():
            return self.centres(-1 - ids)
        is_centre = (kinds == "noise") | ((ids == starts) & (kinds != "hollow"))
        is_tight = (kinds == "decoy") | (kinds == "blob")
        gaps = np.select(
            [is_centre, kinds == "decoy", is_tight, kinds == "miss"],
            [0, max(self.recipe.decoy_width, TIGHT), TIGHT, 1 + 2 * self.recipe.margin],
            1,
        )
        originals = np.where(is_centre | is_tight, ids, ids - (ids - starts) % self.recipe.clump)
        vectors = self.around(np.where(kinds == "noise", -1 - ids, groups), originals, 1 - gaps * self.gap)
        edits = np.float32(self.recipe.margin * self.gap**0.5 / 4) * self.direction("edit", ids)
        return np.where((originals != ids)[:, None], unit(vectors + edits), vectors)

    def attributes(self, ids: np.ndarray) -> dict[str, np.ndarray]:
        recipe, groups = self.recipe, self._group_of(ids)
        is_noise, is_blob, is_star = ((self.kinds == kind)[groups] for kind in ("noise", "blob", "star"))
        luck, keep = self.uniform("attributes", ids, 2)
        weight = np.select(
            [is_noise, is_star & (ids == self.starts[groups]), is_blob & (recipe.blob_role == "weightless")],
            [recipe.noise_weight, recipe.hub_weight, 0],
            1,
        )
        dropped = (is_noise & (keep > recipe.noise_kept)) | (is_blob & (recipe.blob_role == "filtered"))
        return {
            "weight": weight * luck.astype(np.float64) ** -recipe.tail,
            "kept": (~dropped).astype(np.int64),
            "part": np.where(is_noise, ids, groups) % max(recipe.balance, 1),
        }

    def is_given(self) -> np.ndarray:
        """For each group, whether its centre is a given point."""
        return (self.kinds == "taken") | ((self.kinds == "blob") & (self.recipe.blob_role == "given"))

    def request(self, weight: np.ndarray, kept: np.ndarray, part: np.ndarray) -> dict:
        """What defines the value. An option that would change nothing is left out, as a user would."""
        given = self.starts[self.is_given()]
        options = {"weight": "weight"} if (weight != 1).any() else {}
        options |= {} if kept.all() and self.recipe.filter == "where" else {self.recipe.filter: "kept = 1"}
        options |= {"candidates": "true"} if "represent" in options else {}
        options |= {"balance": "part"} if self.recipe.balance else {}
        return self.objective | options | ({"given": given} if len(given) else {})

    def best_ids(self, weight: np.ndarray, kept: np.ndarray, part: np.ndarray) -> np.ndarray:
        """The k picks that are worth most, each taken alone: a group's centre, or a heavy point."""
        recipe, groups = self.recipe, self._group_of(np.arange(self.points))
        counted = weight * (kept | (recipe.filter == "candidates")) * ~self.is_given()[groups]
        spoke = {"coverage": 1, "rbf": recipe.reach, "cosine": 1 - self.gap}[recipe.objective]
        sibling = 0 if recipe.objective == "coverage" else spoke**2
        missed = 0 if recipe.objective == "coverage" else spoke
        kinds = [self.kinds == kind for kind in ("star", "hollow", "miss", "decoy")]
        member = np.select(kinds, [spoke, sibling, missed, spoke**recipe.decoy_width], 1)
        worth, centres = counted.copy(), self.starts[:-1]
        others = np.bincount(groups, counted)[: len(centres)] - counted[centres]
        worth[centres] += member[:-1] * others
        worth[(kept == 0) & (recipe.filter != "represent")] = -1
        # A group gets one pick, since a second would serve the same points again.
        best_of_group = np.append(np.maximum.reduceat(np.append(worth, -1), self.starts)[:-1], -1)
        worth[worth < best_of_group[groups]] = -1
        best, parts = np.argsort(-worth, kind="stable"), max(recipe.balance, 1)
        return np.concatenate([best[part[best] == each][: self.k // parts] for each in range(parts)])

    def run(self, threads: int | None = None) -> tuple[float, medoid.Result]:
        """What medoid's picks add over what the best ones add, and its result."""
        recipe, attributes = self.recipe, self.attributes(np.arange(self.points))
        with ThreadPoolExecutor(threads or 4) as pool:
            parts = (slice(i, i + ROWS_AT_ONCE) for i in range(0, self.points, ROWS_AT_ONCE))
            vectors = np.concatenate(list(pool.map(self.__getitem__, parts)))
        points = medoid.Points(
            vectors, attributes=attributes, partitions=recipe.partitions or None, threads=threads
        )
        request = self.request(**attributes)
        result = points.select(
            self.k,
            seed=recipe.seed,
            routing=recipe.routing,
            merge_capacity=recipe.merge_capacity or None,
            **request,
        )
        return sum(result.gains) / sum(points.score(self.best_ids(**attributes), **request).gains), result
