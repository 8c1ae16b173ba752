"""Under a threshold, gives the places of picks that gain nothing to rows that no pick covers.

The search works on samples and on cells, so it cannot know that nothing is left to gain. This looks at
every row, exactly. It stops as soon as each pick is seen to gain, or once it holds a roomful of uncovered
rows and the other picks can gain next to nothing. Those then count as idle.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace

import numpy as np

from medoid.kernels.exact import Cover, cover, has_neighbour
from medoid.kernels.objectives import Coverage
from medoid.tree import root
from medoid.tree.coreset import Candidates, joined
from medoid.tree.problem import Problem
from medoid.tree.target import Target

_UNSEEN = 1e-4  # of what the picks gain: so much may be expected to go with those that were not seen to


@dataclass(frozen=True)
class Rows:
    points: Candidates
    weight: np.ndarray
    allowed: np.ndarray
    """Marks those that may be picked."""

    def __len__(self) -> int:
        return len(self.weight)

    def __getitem__(self, rows: np.ndarray) -> "Rows":
        return Rows(self.points[rows], self.weight[rows], self.allowed[rows])

    @staticmethod
    def join(parts: list["Rows"]) -> "Rows":
        weight, allowed = (
            np.concatenate([getattr(p, name) for p in parts]) for name in ("weight", "allowed")
        )
        return Rows(joined(*(part.points for part in parts)), weight, allowed)


Pieces = Callable[[], Iterable[Rows]]
"""Every row that counts, once, and the candidates. Each call starts anew."""
Check = Callable[[np.ndarray], np.ndarray]
"""Marks those of some allowed vectors that pass a last, dearer check."""


def always(vectors: np.ndarray) -> np.ndarray:
    return np.ones(len(vectors), bool)


def replaced(
    problem: Problem, picks: Candidates, pieces: Pieces, room: int, passes: Check = always
) -> Candidates:
    """As many picks, worth no less. It holds `room` uncovered rows at a time.

    Each pass covers those rows, or shows that no candidate does, or leaves no pick idle.
    """
    if not isinstance(problem.objective, Coverage) or not len(picks):
        return picks
    hopeless = 0
    while True:
        is_idle, left, is_all = _uncovered(problem, picks, pieces, hopeless, room)
        if not is_idle.any() or not len(left):
            break
        left.allowed[left.allowed.copy()] = passes(left.points.vectors[left.allowed])
        own, others = (left.points[np.flatnonzero(marks)] for marks in (left.allowed, ~left.allowed))
        candidates = joined(own, _covering(problem, others, pieces, passes))
        more, stay = _picked(
            problem, candidates, Target(left.points.vectors, left.weight), int(is_idle.sum())
        )
        kept, idle = picks[np.flatnonzero(~is_idle)], picks[np.flatnonzero(is_idle)[len(more) :]]
        picks, hopeless = joined(kept, more, idle), hopeless + stay
        if not len(idle) or is_all:
            break
    return picks


def _uncovered(
    problem: Problem, picks: Candidates, pieces: Pieces, skipped: int, room: int
) -> tuple[np.ndarray, Rows, bool]:
    """A mark on each pick that gains nothing; the rows left, past the first few; and whether no more are."""
    centres = picks.vectors if problem.given is None else np.concatenate([problem.given, picks.vectors])
    left, count = [Rows(picks[np.arange(0)], np.empty(0), np.empty(0, bool))], 0
    gains, is_idle = np.zeros(len(picks)), np.ones(len(picks), bool)
    if problem.picks_count:
        is_idle = _cover(problem, picks.vectors, centres)[0].gains[-len(picks) :] == 0
    in_doubt = is_idle.copy()
    for piece in pieces() if is_idle.any() else ():
        piece = piece if piece.weight.all() else piece[np.flatnonzero(piece.weight)]
        found, rows = _cover(problem, piece.points.vectors, centres)
        gains += found.gains[-len(picks) :]
        is_idle &= gains == 0
        if not is_idle.any():
            break
        left.append(piece[rows[max(skipped - count, 0) : max(skipped + room - count, 0)]])
        count += len(rows)
        # Pieces are random samples. Picks with no row yet gain about as much as those with one (Good, 1953).
        unseen = np.count_nonzero(gains[in_doubt] == 1) + 1
        if problem.is_even and count > skipped + room and unseen <= _UNSEEN * gains.sum():
            break
    return is_idle, Rows.join(left), count <= skipped + room


def _covering(problem: Problem, rows: Candidates, pieces: Pieces, passes: Check) -> Candidates:
    """A candidate that passes for each of the rows that has one."""
    assert isinstance(problem.objective, Coverage)
    found, vectors = [rows[np.arange(0)]], rows.vectors
    for piece in pieces() if len(rows) else ():
        candidates = piece.points[np.flatnonzero(piece.allowed)]
        covered, left = _cover(problem, vectors, candidates.vectors)
        if (fails := ~passes(candidates.vectors[np.delete(covered.nearest, left)])).any():
            # Only then are the other candidates of those rows checked.
            stuck, nearest = np.delete(vectors, left, axis=0)[fails], np.delete(covered.nearest, left)[~fails]
            is_near = has_neighbour(candidates.vectors, stuck, problem.objective.threshold, problem.threads)
            is_near[is_near.copy()] = passes(candidates.vectors[is_near])
            candidates = candidates[np.union1d(nearest, np.flatnonzero(is_near))]
            covered, left = _cover(problem, vectors, candidates.vectors)
        found.append(candidates[np.unique(np.delete(covered.nearest, left))])
        if not len(vectors := vectors[left]):
            break
    return joined(*found)


def _picked(problem: Problem, candidates: Candidates, rows: Target, count: int) -> tuple[Candidates, int]:
    """Up to so many that each gain something, or as many as can; and how many rows they leave."""
    found, problem = [candidates[np.arange(0)]], replace(problem, given=None)
    while count and len(rows) and len(candidates):
        picks, problem = candidates, replace(problem, k=count)
        if count < len(candidates):
            picks = root.of_demand(problem, candidates, *rows.opening(problem, len(candidates)))
        covered, left = _cover(problem, rows.vectors, picks.vectors)
        found.append(picks[np.flatnonzero(covered.gains)])
        count, rows = count - len(found[-1]), rows.take(left, np.ones(len(left)))
        if picks is candidates or not len(found[-1]):
            break
    return joined(*found), len(rows)


def _cover(problem: Problem, points: np.ndarray, picks: np.ndarray) -> tuple[Cover, np.ndarray]:
    """With no weights; and the points that it leaves."""
    assert isinstance(problem.objective, Coverage)
    found = cover(problem.objective, points, picks, None, problem.threads)
    return found, np.flatnonzero(found.closeness < problem.objective.threshold)
