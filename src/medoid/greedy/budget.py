"""What one greedy may spend. It follows from the sizes and the effort, never from the machine."""

import math
from dataclasses import dataclass

_ROWS_PER_PICK = 512
_EARLY_ROWS_PER_PICK = 256
_SURVEY_ROWS_PER_PICK = 256
_LEAST_ROWS = 16_384
_SHORTLIST_PER_PICK = 6
_SHORTLIST_EXTRA = 2000
_SCAFFOLD_PER_PICK = 2
_ROWS_PER_SCAFFOLD = 64
_PAIRS_PER_ROW = 4_500
_MOST_PAIRS_PER_CANDIDATE = 22_500
_LEAST_PAIRS = 1 << 30
_HURRIED = 0.5  # an effort at which greedy only draws up a pool for another
_SURVEY_PAIRS_PER_CANDIDATE = 2_500
_CENSUS_PAIRS_PER_CANDIDATE, _MOST_CENSUS_PAIRS = 20_000, 1 << 33
_CENSUS_EDGES_PER_CANDIDATE, _MOST_CENSUS_EDGES = 512, 1 << 27
_CENSUS_EXTRA = 8000
_EDGES_PER_ROW = 40
_LEAST_EDGES = 1 << 22
_SWAP_PASSES = 3
_FEW_ROWS_PER_PICK = 32
_MOST_SWAPPED_ROWS = 1 << 19
_SWAP_CANDIDATES_PER_PICK = 5
_SWAP_CANDIDATES_EXTRA = 100
_POLISH_PAIRS = 1 << 31
_POLISH_ROOM = 1 << 24


@dataclass(frozen=True)
class Care:
    """What a search must see, whatever that costs."""

    radius: float
    recall: float
    """Of the pairs at that squared distance, so many must meet."""
    rows: int
    """The least demand on which a candidate may be dropped."""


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
    """Whether the survey counts all the demand, with no scaffold."""

    @property
    def exact(self) -> bool:
        """Whether the input is so small that it gets plain greedy on every pair."""
        return self.candidates * self.rows <= _LEAST_EDGES

    @property
    def swaps(self) -> bool:
        """Swaps improve the whole set at some cost to its prefixes, which a caller in a hurry wants more."""
        return self.improve and not self.exact

    @property
    def swap_passes(self) -> int:
        """With few rows for each pick, one pass finds nearly every swap. With very many picks too, that
        pass would be most of what one core has to do alone.
        """
        if not self.swaps or self.rows >= _FEW_ROWS_PER_PICK * self.k:
            return _SWAP_PASSES * self.swaps
        return int(self.rows <= _MOST_SWAPPED_ROWS)

    @property
    def shortlist(self) -> int:
        extra = _CENSUS_EXTRA if self.census else _SHORTLIST_EXTRA
        return int(math.sqrt(self.effort) * _SHORTLIST_PER_PICK * self.k + self.effort * extra) + 1

    @property
    def scaffold(self) -> int:
        return min(_SCAFFOLD_PER_PICK * self.k, min(self.rows, self.candidates) // _ROWS_PER_SCAFFOLD)

    @property
    def survey_rows(self) -> int:
        return max(self._scaled(_SURVEY_ROWS_PER_PICK * self.k, _LEAST_ROWS), self._cared_rows)

    @property
    def survey_pairs(self) -> int:
        if self.census:
            pairs = min(_CENSUS_PAIRS_PER_CANDIDATE * self.candidates, _MOST_CENSUS_PAIRS)
            return int(pairs / max(self.pair_cost, 0.5))
        return self._scaled(_SURVEY_PAIRS_PER_CANDIDATE * self.candidates, self._cheap(_LEAST_PAIRS) // 2)

    @property
    def survey_cells(self) -> int:
        """Sorting the candidates into cells should not cost more than searching them."""
        return self.survey_pairs // (2 * self.candidates) + 1

    @property
    def survey_edges(self) -> int:
        return self._scaled(_EDGES_PER_ROW * self.candidates, _LEAST_EDGES)

    @property
    def census_edges(self) -> int:
        """The most edges with which a census is worth its time."""
        return min(_CENSUS_EDGES_PER_CANDIDATE * self.candidates, _MOST_CENSUS_EDGES) * self.improve

    def sample(self, goal: int) -> int:
        """Demand rows for the phase that ends with `goal` picks."""
        if self.exact:
            return self.rows
        if goal == self.k:
            return max(self._scaled(_ROWS_PER_PICK * goal, _LEAST_ROWS), self._cared_rows)
        return max(self._scaled(_EARLY_ROWS_PER_PICK * goal, 1024), self._cared_rows)

    def pairs(self, goal: int) -> float:
        """Distances for that phase to take."""
        if self.exact:
            return math.inf
        per_candidate = min(2 * self.k, _MOST_PAIRS_PER_CANDIDATE)
        rows = self.rows if self.census else min(self.rows, _ROWS_PER_PICK * self.k)
        floor = max(per_candidate * self.candidates, self._cheap(_LEAST_PAIRS))
        if self.effort <= _HURRIED:
            floor = floor * 3 // 5
        return self._scaled(_PAIRS_PER_ROW * rows, floor) * goal / self.k

    def edges(self, goal: int) -> int:
        """Edges for that phase to aim at."""
        if self.exact:
            return self.candidates * self.rows + 1
        rows = max(min(self.rows, _ROWS_PER_PICK * self.k), min(self.candidates, self.shortlist))
        return int(self._scaled(_EDGES_PER_ROW * rows, _LEAST_EDGES) * math.sqrt(goal / self.k))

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
        return _SWAP_CANDIDATES_PER_PICK * self.k + _SWAP_CANDIDATES_EXTRA

    @property
    def polish_rows(self) -> int:
        """Zero, unless the polish is cheap and would see all the demand, or twice what the last phase did."""
        if not self.swaps:
            return 0
        # For each row, the polish takes about this many distances and edges.
        pairs, edges = self.swap_candidates + 26 * self.k, 5 * self.swap_candidates // self.k + 30
        rows = min(self.rows, self._scaled(self._cheap(_POLISH_PAIRS)) // pairs, self.polish_room // edges)
        return rows if rows >= min(self.rows, 2 * self.sample(self.k)) else 0

    @property
    def polish_room(self) -> int:
        return self._scaled(_POLISH_ROOM)

    @property
    def _cared_rows(self) -> int:
        return self.care.rows if self.care else 0

    def _cheap(self, pairs: int) -> int:
        """Pairs that any job can afford: fewer when each is dear."""
        return int(pairs / max(1, self.pair_cost / 4))

    def _scaled(self, *amounts: int) -> int:
        return int(max(amounts) * self.effort) + 1
