"""What the tree's tasks need: an upper estimate of bytes, and rough seconds on one core."""

from dataclasses import dataclass

TASK_MEMORY = 16 * 2**30
"""The most that one task may need."""
USUAL_MEMORY = 3 * 10**9
"""What a task stays within, unless its partition, its k picks or a search for small hubs need more."""

_BASE_MEMORY = 96 << 20
_PICKING_MEMORY = 144 << 20  # a small input gets a large search too
_GRAPH_BYTES = 900  # for each candidate, in greedy's graphs
_ROW_BYTES = 400  # for each row of demand, besides its numbers: its fields, its visits and its edges
_VISIT_BYTES = 24  # its region, row and role, beside the output
_EDGE_BYTES = 24  # as pulled, widened and copied


def pick_memory(dim: int) -> int:
    """As pulled, joined, and encoded as float32 at worst, with greedy's working copies."""
    return 14 * dim + _GRAPH_BYTES


@dataclass(frozen=True)
class Costs:
    dim: int
    given_rows: int

    def sending(self, rows: int) -> tuple[int, float]:
        return (16 << 20) + rows * (10 * self.dim + 128), rows * 2e-7 * self._width

    def leaf(self, rows: int, k: int) -> tuple[int, float]:
        memory = _BASE_MEMORY + rows * (10 * self.dim + _GRAPH_BYTES) + self.given_rows * 10 * self.dim
        greedy = min(k, 32_000) ** 0.5 * 2e-8  # as the pairs that it compares for each row
        return memory, rows * (1e-6 + greedy + self.given_rows * 1e-10) * self._width + 0.004

    def packing(self, rows: int, visits: int, output: int) -> int:
        """A leaf's bytes while it writes an output of that size, and its node copies that."""
        return _BASE_MEMORY + rows * 2 * self.dim + visits * _VISIT_BYTES + 2 * output

    def picking(self, picks: int, rows: int, effort: float, is_unrounded: bool = False) -> tuple[int, float]:
        """`rows` are the demand besides the picks themselves."""
        memory = _PICKING_MEMORY + picks * pick_memory(self.dim) + rows * self._row_memory(is_unrounded)
        greedy = (max(picks, rows) * 2e-6 + min(picks, 20_000) * 1e-5) * (0.5 + 1.5 * effort)
        return memory + self.given_rows * 10 * self.dim, greedy * self._width

    def most_rows(self, picks: int, is_unrounded: bool, memory: int) -> int:
        """The demand that a task with so many picks has room for in that memory."""
        return max(memory - self.picking(picks, 0, 0)[0], 0) // self._row_memory(is_unrounded)

    def root_of_graph(self, picks: int, edges: int, numbers: int) -> tuple[int, float]:
        memory = 2 * _BASE_MEMORY + picks * 10 * self.dim + edges * _EDGE_BYTES + min(numbers, 2 * edges) * 56
        return memory, edges * 6e-8 + 0.5 * self._width

    def _row_memory(self, is_unrounded: bool) -> int:
        return (14 if is_unrounded else 4) * self.dim + _ROW_BYTES

    @property
    def _width(self) -> float:
        return 0.5 + self.dim / 128
