"""What the tree's tasks need: an upper estimate of bytes, and rough seconds on one core."""

from dataclasses import dataclass

from medoid.rows.schema import Schema

_BASE_MEMORY = 160 << 20
_GRAPH_BYTES = 1200  # for each row, in greedy's graph of pairs


def row_memory(dim: int) -> int:
    """For a pick with its group: as pulled, joined, and encoded as float32, with greedy's working copies."""
    return 32 * dim + 2 * _GRAPH_BYTES


@dataclass(frozen=True)
class Costs:
    schema: Schema
    given_rows: int

    def routing(self, rows: int) -> tuple[int, float]:
        return (16 << 20) + rows * (10 * self.schema.dim + 128), rows * 8e-7 * self._width

    def picking(self, rows: int, picks: int, effort: float, searched: int | None = None) -> tuple[int, float]:
        """`rows` counts picks and groups alike. Greedy may search only some of them."""
        dim = self.schema.dim
        memory = _BASE_MEMORY + rows * row_memory(dim) // 2 + self.given_rows * 10 * dim
        searched = rows if searched is None else min(rows, searched)
        greedy = (searched * 3e-6 + min(searched, 20_000) * 1e-5) * (0.7 + 1.3 * effort)
        passes = rows * (1e-6 + (2 * min(picks, 8192) + self.given_rows) * 2e-10)
        return memory, (greedy + passes) * self._width

    @property
    def _width(self) -> float:
        return 0.5 + self.schema.dim / 128
