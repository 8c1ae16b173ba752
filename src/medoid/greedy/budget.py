"""What one greedy may spend. It follows from the sizes and the effort, never from the machine."""

import math
from dataclasses import dataclass

from medoid.greedy.tuning import TUNING


@dataclass(frozen=True)
class Care:
    """What a search must see, whatever that costs."""

    radius: float
    recall: float
    """Of the pairs at that squared distance, so many must meet."""
    rows: int
    """The least demand on which a candidate may be dropped."""
    earned: float
    """The share of the demand that picks in hand earn."""
    average: float
    """The share of this search's own demand that one of them earns."""


@dataclass(frozen=True)
class Budget:
    k: int
    candidates: int
    rows: int
    effort: float
    pair_cost: float
    """The time of one distance, against one between int8 codes of 64 numbers."""
    is_paired: bool = False
    improve: bool = False
    care: Care | None = None
    census: bool = False
    """Whether the shortlist counts all the demand, with no scaffold."""
    is_smooth: bool = False

    @property
    def exact(self) -> bool:
        """Whether the input is so small that it gets plain greedy on every pair."""
        return self.candidates * self.rows <= TUNING.least_edges

    @property
    def swaps(self) -> bool:
        """Swaps improve the whole set at some cost to its prefixes, which a caller in a hurry wants more."""
        return self.improve and not self.exact

    @property
    def settles(self) -> bool:
        """Whether one graph is to give all the picks, with no phases."""
        least, most = TUNING.settled_picks
        is_usual = self.is_smooth and self.care is None and self.effort >= 1
        return self.swaps and is_usual and least <= self.k <= most

    @property
    def swap_passes(self) -> int:
        """With few rows for each pick, one pass finds nearly every swap. With very many picks too, that
        pass would be most of what one core has to do alone.
        """
        if not self.swaps or self.rows >= TUNING.few_rows_per_pick * self.k:
            return TUNING.swap_passes * self.swaps
        return int(self.rows <= TUNING.most_swapped_rows)

    @property
    def shortlist(self) -> int:
        if self.settles:
            return int(math.sqrt(self.effort) * TUNING.survey_per_pick * self.k)
        extra = TUNING.census_extra if self.census else TUNING.shortlist_extra
        return int(math.sqrt(self.effort) * TUNING.shortlist_per_pick * self.k + self.effort * extra) + 1

    @property
    def scaffold(self) -> int:
        return min(
            TUNING.scaffold_per_pick * self.k, min(self.rows, self.candidates) // TUNING.rows_per_scaffold
        )

    @property
    def shortlist_rows(self) -> int:
        per_pick = TUNING.survey_rows_per_pick if self.settles else TUNING.shortlist_rows_per_pick
        return max(self._scaled(per_pick * self.k, TUNING.least_rows), self._cared_rows)

    @property
    def shortlist_pairs(self) -> int:
        if self.census:
            pairs = min(TUNING.census_pairs_per_candidate * self.candidates, TUNING.most_census_pairs)
            return int(pairs / max(self.pair_cost, 0.5))
        if self.settles:
            return self._scaled(TUNING.survey_pairs_per_candidate * self.candidates)
        return self._scaled(
            TUNING.shortlist_pairs_per_candidate * self.candidates, self._cheap(TUNING.least_pairs) // 2
        )

    @property
    def shortlist_cells(self) -> int:
        """Sorting the candidates into cells should not cost more than searching them."""
        return self.shortlist_pairs // (2 * self.candidates) + 1

    @property
    def shortlist_edges(self) -> int:
        return self._scaled(TUNING.edges_per_row * self.candidates, TUNING.least_edges)

    @property
    def census_edges(self) -> int:
        """The most edges with which a census is worth its time."""
        return (
            min(TUNING.census_edges_per_candidate * self.candidates, TUNING.most_census_edges) * self.improve
        )

    def sample(self, goal: int) -> int:
        """Demand rows for the phase that ends with `goal` picks."""
        if self.exact:
            return self.rows
        if goal == self.k:
            return max(self._scaled(TUNING.rows_per_pick * goal, TUNING.least_rows), self._cared_rows)
        return max(self._scaled(TUNING.early_rows_per_pick * goal, 1024), self._cared_rows)

    def pairs(self, goal: int) -> float:
        """Distances for that phase to take."""
        if self.exact:
            return math.inf
        per_candidate = min(2 * self.k, TUNING.most_pairs_per_candidate)
        rows = self.rows if self.census else min(self.rows, TUNING.rows_per_pick * self.k)
        floor = max(per_candidate * self.candidates, self._cheap(TUNING.least_pairs))
        if self.effort <= TUNING.hurried:
            floor = floor * 3 // 5
        return self._scaled(TUNING.pairs_per_row * rows, floor) * goal / self.k

    def edges(self, goal: int) -> int:
        """Edges for that phase to aim at."""
        if self.exact:
            return self.candidates * self.rows + 1
        rows = max(min(self.rows, TUNING.rows_per_pick * self.k), min(self.candidates, self.shortlist))
        return int(self._scaled(TUNING.edges_per_row * rows, TUNING.least_edges) * math.sqrt(goal / self.k))

    @property
    def settled_pairs_per_row(self) -> int:
        """More picks need a longer shortlist, and each row must meet a fair part of it."""
        return self._scaled(TUNING.settled_pairs_per_row + self.k // 2)

    @property
    def whole_edges(self) -> int:
        """The most edges with which one phase takes all the demand, and makes all the remaining picks."""
        return 2 * self.edges(self.k)

    @property
    def room(self) -> int:
        """The edges at which a graph is abandoned, for one on half the rows."""
        return 5 * self.edges(self.k) // 2

    @property
    def swap_candidates(self) -> int:
        """Runners-up of the last phase that the polish tries."""
        return TUNING.swap_candidates_per_pick * self.k + TUNING.swap_candidates_extra

    @property
    def polish_rows(self) -> int:
        """Zero, unless the polish is cheap and would see all the demand, or twice what the last phase did."""
        if not self.swaps:
            return 0
        # For each row, the polish takes about this many distances and edges.
        pairs, edges = self.swap_candidates + 26 * self.k, 5 * self.swap_candidates // self.k + 30
        rows = min(
            self.rows, self._scaled(self._cheap(TUNING.polish_pairs)) // pairs, self.polish_room // edges
        )
        return rows if rows >= min(self.rows, 2 * self.sample(self.k)) else 0

    @property
    def polish_room(self) -> int:
        return self._scaled(TUNING.polish_room)

    @property
    def _cared_rows(self) -> int:
        return self.care.rows if self.care else 0

    def _cheap(self, pairs: int) -> int:
        """Pairs that any job can afford: fewer when each is dear."""
        return int(pairs / max(1, self.pair_cost / 4))

    def _scaled(self, *amounts: int) -> int:
        return int(max(amounts) * self.effort) + 1
