"""What the tree's tasks need: an upper estimate of bytes, and rough seconds on one core."""

from dataclasses import dataclass

from medoid.kernels.sketches import sketch_bytes
from medoid.tree.tuning import TUNING

TASK_MEMORY = 16 * 2**30
"""The most that one task may need."""
USUAL_MEMORY = 3 * 10**9
"""What a task stays within, unless its partition, its k picks or the given points need more."""

_BASE_MEMORY = 96 << 20
_PICKING_MEMORY = 144 << 20  # a small input gets a large search too
_GRAPH_BYTES = 900  # for each candidate, in greedy's graphs
_ROW_BYTES = 400  # for each row of demand, besides its numbers: its fields, its visits and its edges
_VISIT_BYTES = 24  # its region, row and role, beside the output
_LEAST_FOR_VISITS = 32 << 20  # a leaf that is full of its own rows can still route a usual sample
_ROWS_PER_PICK = 4  # the room that a task leaves for demand. A hub then keeps about twice as many
_JUDGE_NUMBERS = 3 << 24
_EDGE_BYTES = 24  # as pulled, widened and copied


def pick_memory(dim: int) -> int:
    """As pulled, joined, and encoded as float32 at worst, with greedy's working copies."""
    return 14 * dim + _GRAPH_BYTES


def judge_rows(dim: int) -> int:
    return min(TUNING.judge_rows, _JUDGE_NUMBERS // dim)


@dataclass(frozen=True)
class Costs:
    dim: int
    given_rows: int
    stored: int = 2
    """The bytes of a stored number."""
    bits: int = 0
    """The most in which a leaf sent a sampled row's numbers. Zero if the task gets stored vectors."""

    def sending(self, rows: int) -> tuple[int, float]:
        return (16 << 20) + rows * (10 * self.dim + 128), rows * 2e-7 * self._width

    def leaf(self, rows: int, k: int) -> tuple[int, float]:
        row = (2 * self.stored + 6) * self.dim + _GRAPH_BYTES  # a filter copies the share
        memory = _BASE_MEMORY + rows * row + self._given_memory
        greedy = min(k, 32_000) ** 0.5 * 2e-8  # as the pairs that it compares for each row
        return memory, rows * (1e-6 + greedy + self.given_rows * 3e-10) * self._width + 0.004

    def lean_leaf(self, rows: int) -> int:
        """The bytes of one that holds its share once and as int8 codes, and sends few of its rows."""
        row = (self.stored + max(self.stored, 2.5)) * self.dim + _GRAPH_BYTES  # reading takes two copies
        return _BASE_MEMORY + int(rows * row)

    def packing(self, rows: int, visits: int, output: int) -> int:
        """A leaf's bytes while it writes an output of that size, and its node copies that."""
        return _BASE_MEMORY + rows * (self.stored + 1) * self.dim + visits * _VISIT_BYTES + 2 * output

    def most_visits(self, rows: int, output: int, row_bytes: int) -> int:
        """That such a leaf has room to add to its output."""
        spare = max(USUAL_MEMORY - self.packing(rows, 0, output), _LEAST_FOR_VISITS)
        return spare // (2 * row_bytes + _VISIT_BYTES)

    def picking(self, picks: int, rows: int, effort: float) -> tuple[int, float]:
        """`rows` are the demand besides the picks themselves."""
        memory = _PICKING_MEMORY + picks * self._pick_memory + rows * self._row_memory + self._given_memory
        greedy = (max(picks, rows) * 2e-6 + min(picks, 20_000) * 1e-5) * (0.5 + 1.5 * effort)
        return memory, greedy * self._width

    @property
    def most_picks(self) -> int:
        """For a task that takes the leaves' sample too."""
        return self._spare(0) // (self._pick_memory + _ROWS_PER_PICK * self._row_memory)

    def room(self, picks: int) -> int:
        """The rows of demand that a task with so many picks can hold."""
        return max(self._spare(picks) // self._row_memory, 2 * picks)

    def root_of_graph(self, picks: int, edges: int, numbers: int) -> tuple[int, float]:
        offers = picks * ((3 * self.stored + 3) * self.dim + _ROW_BYTES)
        judges = min(numbers, judge_rows(self.dim)) * self._row_memory * 4 // 3  # each is packed twice
        graph = edges * _EDGE_BYTES + min(numbers, 2 * edges) * 56
        return (
            2 * _BASE_MEMORY + offers + judges + graph + self._given_memory,
            edges * 6e-8 + 0.5 * self._width,
        )

    def _spare(self, picks: int) -> int:
        return max(USUAL_MEMORY - self.picking(picks, 0, 0)[0], USUAL_MEMORY // 3)

    @property
    def _pick_memory(self) -> int:
        """Beside a rounded sample the picks are sure to be int8."""
        if 0 < self.bits <= 8:
            return (2 * self.stored + 3) * self.dim + _GRAPH_BYTES + self._sketch_memory
        return pick_memory(self.dim)

    @property
    def _row_memory(self) -> int:
        return {2: 3, 4: 3, 32: 14}.get(self.bits, 4) * self.dim + _ROW_BYTES + self._sketch_memory

    @property
    def _sketch_memory(self) -> int:
        """A merger may give its int8 codes a sketch, which is made in blocks and then joined."""
        return 2 * sketch_bytes(self.dim) * (0 < self.bits <= 8)

    @property
    def _given_memory(self) -> int:
        return self.given_rows * ((self.stored + 4) * self.dim + 480)

    @property
    def _width(self) -> float:
        return 0.5 + self.dim / 128
