"""`greedy.Cover` on an NVIDIA GPU, for millions of points. It needs PyTorch and Triton.

The vectors must be float16, so that the tensor cores' products are exact; sums are float32.
"""

import numpy as np
import torch
import triton
import triton.language as tl

TILE, PROGRAMS = 128, 2048


@triton.jit(do_not_specialize=["tiles"])
def _sweep(
    rows, candidates, candidate_terms, points, point_terms, cover, gains, tiles, parameter,
    OBJECTIVE: tl.constexpr, ADD: tl.constexpr, DIM: tl.constexpr, DEPTH: tl.constexpr, TILE: tl.constexpr,
):  # fmt: skip
    """One tile of candidates against every so many tiles of points: sum their gains, or add them as picks."""
    slots, axes = tl.program_id(0) * TILE + tl.arange(0, TILE), tl.arange(0, DEPTH)
    own = tl.load(rows + slots)
    own_terms = tl.load(candidate_terms + own)[:, None]
    own_vectors = candidates + own[:, None] * DIM + axes[None, :]
    first = tl.load(own_vectors)
    total = tl.zeros([TILE], tl.float32)
    for tile in range(tl.program_id(1), tiles, tl.num_programs(1)):
        others = tile * TILE + tl.arange(0, TILE)
        other_vectors = points + others[None, :] * DIM + axes[:, None]
        products = tl.dot(first, tl.load(other_vectors))
        for axis in range(DEPTH, DIM, DEPTH):
            products = tl.dot(tl.load(own_vectors + axis), tl.load(other_vectors + axis), products)
        terms, covered = tl.load(point_terms + others)[None, :], tl.load(cover + others)
        if OBJECTIVE == "rbf":
            similarity = tl.exp(parameter * (2 * products - own_terms - terms))
        else:
            similarity = products * own_terms * terms
            if OBJECTIVE == "coverage":
                similarity = tl.where(similarity >= parameter, 1.0, 0.0)
        if ADD:
            tl.store(cover + others, tl.maximum(covered, tl.max(similarity, 0)))
        else:
            total += tl.sum(tl.maximum(similarity - covered[None, :], 0.0), 1)
    tl.store(gains + slots * tl.num_programs(1) + tl.program_id(1), total)


class GpuCover:
    least_batch = TILE

    def __init__(self, candidates, points, objective="cosine", gamma=None, threshold=None) -> None:
        if not candidates.dtype == points.dtype == np.float16 or points.size >= 2**30:
            raise ValueError("the GPU takes float16 vectors, under 2 GB of them")
        self.objective, self.parameter = objective, float(gamma or threshold or 0)
        self.candidates, self.points = self._upload(candidates), self._upload(points)
        self.cover = torch.zeros(len(self.points[0]), device="cuda")
        self.cover[len(points) :] = torch.inf  # nothing is gained on the padding

    def _upload(self, vectors: np.ndarray) -> tuple[torch.Tensor, torch.Tensor]:
        """The vectors, padded to whole tiles, and the term that each one adds to the similarity."""
        count, dim = vectors.shape
        padded = torch.nn.functional.pad(torch.tensor(vectors).cuda(), (0, -dim % 64, 0, -count % TILE))
        squares = padded.double().square().sum(1)
        return padded, (squares if self.objective == "rbf" else squares.clamp(1e-30).rsqrt()).float()

    def _launch(self, rows: np.ndarray, add: bool) -> torch.Tensor:
        blocks, tiles = triton.cdiv(len(rows), TILE), len(self.cover) // TILE
        splits = min(tiles, max(16, PROGRAMS // blocks))
        padded = torch.from_numpy(rows.take(np.arange(blocks * TILE), mode="clip")).cuda()
        gains = torch.empty((len(padded), splits), device="cuda")
        _sweep[blocks, splits](
            padded, *self.candidates, *self.points, self.cover, gains, tiles, self.parameter,
            OBJECTIVE=self.objective, ADD=add, DIM=self.points[0].shape[1], DEPTH=64, TILE=TILE, num_warps=8,
        )  # fmt: skip
        return gains

    def gains(self, rows: np.ndarray) -> np.ndarray:
        return self._launch(rows, add=False).sum(1).cpu().numpy()[: len(rows)]

    def add(self, row: int) -> None:
        self._launch(np.array([row]), add=True)
