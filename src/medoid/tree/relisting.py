"""A list for a least gain. The k picks are good as a set, but those that stay may be a poor shorter list.

So if many would go, picks are chosen anew for the length that stays, and added to until none gains enough.
The search cannot tell a row that gains just enough from one that just fails. If that matters, exact gains do.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, replace
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.kernels.codes import total
from medoid.kernels.exact import cover, gains_over
from medoid.kernels.objectives import Objective
from medoid.tree import root, target
from medoid.tree.coreset import Candidates, distinct, joined
from medoid.tree.finalists import filled, ranked
from medoid.tree.idle import Check, Pieces, Rows, always
from medoid.tree.plain_list import plain_list
from medoid.tree.problem import Problem
from medoid.tree.target import Target

NAME = "relisted"
_MOST_TURNS = 16
_MOST_NUMBERS = 1 << 25  # of a sample, as vectors
_READ_NUMBERS = 1 << 29  # one task reads so many, and more only if the least gain is that of few rows
_ROWS_PER_STAY = 200  # they tell a gain within 7%
_NEARLY_ALL = 0.8  # of k: so long a list is as good as one that was made for its length
_CHEAP_PAIRS = 1 << 32  # of picks and rows: a second of a core, for each time that they are read
_ROWS_PER_GUESS = 32  # for each pick. They tell about how many stay
MOST_LOST = 0.04  # of the gain, which a list may lack of greedy's
_MOST_WEAK = 0.7  # of k. With more, the length of what stays can be a tenth off greedy's
_SAME_VALUE, _SAME_LENGTH = 0.02, 0.05
_FEW = 8  # picks
_CLOSE = 1.5  # times more or less than the least gain
_EXACT_WORK = 1 << 45  # pairs times dimensions, or five minutes of a core
_LEADS_PER_PICK = 4  # so many candidates get exact gains at any size, for the work of as many scorings
_DEAR_PAIR = 64  # times the usual work, for a pair that is nearer than the row's pick
_AT_ONCE = 4096  # candidates, on top of twice the list
_SHORT = 80  # least gains. Completing a list of less value compares much of all pairs anyway
_MOST_LUCKY = 2048

_Gains = Callable[[Problem, Candidates], np.ndarray]


@dataclass(frozen=True)
class _Whole:
    """Every candidate, in random order, and the rows that judge them. Each call starts anew."""

    candidates: Callable[[], Iterable[Candidates]]
    rows: Callable[[], Iterable[Target]]
    sizes: tuple[int, int]
    """About how many there are of each."""
    passes: Check = always
    leads: Candidates | None = None
    """Candidates that a search on more rows than the root's has found to be good, best first."""

    def gains(self, problem: Problem, picks: Candidates) -> np.ndarray:
        """Of each pick, after those before it."""
        return sum((_gains(problem, picks, each) for each in self.rows()), np.zeros(len(picks)))

    def gains_alone(self, problem: Problem, candidates: Candidates) -> np.ndarray:
        objective, gains = problem.objective, np.zeros(len(candidates))
        given = candidates.vectors[:0] if problem.given is None else problem.given
        for rows in self.rows():
            base = cover(objective, rows.vectors, given, None, problem.threads)
            gains += gains_over(
                objective, base, rows.vectors, candidates.vectors, rows.weight, problem.threads
            )
        return gains


def with_relisted(
    problem: Problem, sets: dict[str, Candidates], candidates: Candidates, rows: Target
) -> dict[str, Candidates]:
    """The ranked sets, and one more if the least gain calls for it. It is as long as they are."""
    first = next(iter(sets.values()))
    if not (count := _length_on(problem, first, rows)):
        return sets
    parts = np.array_split(problem.shuffled(len(candidates)), 8)  # each is copied in its turn
    whole = _Whole(lambda: (candidates[part] for part in parts), lambda: [rows], (len(candidates), len(rows)))
    return sets | {NAME: _relisted(problem, first, count, candidates, rows, whole)}


def room(k: int, dim: int) -> int:
    """The candidates that `with_relisted_from` holds, and as many rows of the demand."""
    return max(_MOST_NUMBERS // max(dim, 64), 2 * k)


def with_relisted_from(
    problem: Problem,
    sets: dict[str, Candidates],
    pieces: Pieces,
    size: int,
    passes: Check,
    leads: Candidates | None = None,
) -> dict[str, Candidates]:
    """The same, from so many rows that are read in pieces.

    What was sent up for k picks may lack the rows that a short list needs. And where gains are all near the
    least, a sample or rounded rows would not tell which picks stay.
    """

    first = next(iter(sets.values()))
    if not problem.least_gain or not len(first):
        return sets
    judges, judged = _enough(problem, pieces, size, first.vectors.shape[1])  # but any row may be a pick
    if not (count := _length_from(problem, first, judges, judged)):
        return sets
    whole = _Whole(
        lambda: (piece.points[np.flatnonzero(piece.allowed)] for piece in pieces()),
        lambda: (Target(piece.points.vectors, piece.weight) for piece in judges()),
        (size, judged),
        passes,
        leads,
    )
    return sets | {NAME: _from_pieces(problem, first, count, pieces, whole)}


def with_relisted_for(
    problem: Problem, sets: dict[str, Candidates], rows: Target, pieces: Pieces, size: int, passes: Check
) -> dict[str, Candidates]:
    """The same, for a target that is at hand. Only its candidates, so many, are read in pieces."""
    first = next(iter(sets.values()))
    if not (count := _length_on(problem, first, rows)):
        return sets

    def allowed() -> Iterator[Rows]:
        return (piece[np.flatnonzero(piece.allowed)] for piece in pieces())

    whole = _Whole(lambda: (piece.points for piece in allowed()), lambda: [rows], (size, len(rows)), passes)
    return sets | {NAME: _from_pieces(problem, first, count, allowed, whole)}


def _from_pieces(
    problem: Problem, first: Candidates, count: int, pieces: Pieces, whole: _Whole
) -> Candidates:
    """Does for each piece what a leaf would for `count` picks, and picks anew from what they keep."""
    short, (size, judged) = replace(problem, k=min(count, len(first))), whole.sizes
    share, stand_ins = room(short.k, first.vectors.shape[1]) / size, first.vectors[: short.k]
    drawn = share * (size / judged)
    parts = [each.take(*each.draw(short, math.ceil(drawn * len(each)), 10)) for each in whole.rows()]
    rows = Target(np.concatenate([p.vectors for p in parts]), np.concatenate([p.weight for p in parts]))
    del parts
    evidence = short.pooled(*target.trial(short, rows, stand_ins, np.zeros(len(rows), bool)))
    kept = [first[np.arange(short.k * (share < 1))].to_table()]
    unserved = target.Unserved(rows, stand_ins)
    for piece in filter(len, pieces()):
        wanted = unserved, math.ceil(share * len(piece)), -(-size // len(piece)), evidence
        pool = piece.points if piece.allowed.all() else piece.points[np.flatnonzero(piece.allowed)]
        found = pool[target.leaf_picks(short, pool.vectors, *wanted)]
        if not whole.passes(found.vectors).all():  # no leaf has checked rows that come from storage
            pool = pool[np.flatnonzero(whole.passes(pool.vectors))]
            found = pool[target.leaf_picks(short, pool.vectors, *wanted)]
        kept.append(found.to_table())
        del wanted, pool
    del unserved
    return _relisted(problem, first, count, distinct(Candidates.of(pa.concat_tables(kept))), rows, whole)


def _enough(problem: Problem, pieces: Pieces, size: int, dim: int) -> tuple[Pieces, int]:
    """The first rows, weighted to stand for all, if a pick that stays has many among them. And how many."""
    count = max(math.ceil(min(_ROWS_PER_STAY / problem.least_gain, 1) * size), _READ_NUMBERS // max(dim, 64))
    if not problem.is_even or count >= size:
        return pieces, size

    def first() -> Iterator[Rows]:
        lacking = count
        for piece in pieces():
            some = piece if len(piece) <= lacking else piece[np.arange(lacking)]
            yield replace(some, weight=some.weight * (size / count))
            if not (lacking := lacking - len(some)):
                break

    return first, count


def _length(problem: Problem, gains: np.ndarray) -> int:
    """To pick anew for, if a list has those gains. Zero if it is good as it is."""
    stays = gains >= problem.least_gain
    is_good = _is_nearly_whole(problem, gains) or not gains[~stays].any()
    return 0 if is_good else int(stays.sum()) * 5 // 4 + 1


def _is_nearly_whole(problem: Problem, gains: np.ndarray) -> bool:
    """Whether few picks would go, and others that just gained enough in their places would add little."""
    stays = gains[gains >= problem.least_gain]
    lost = (len(gains) - len(stays)) * problem.least_gain
    return len(stays) >= _NEARLY_ALL * len(gains) and lost <= MOST_LOST * total(stays)


def _length_on(problem: Problem, picks: Candidates, rows: Target) -> int:
    may_be_cut = problem.least_gain and len(rows) and len(picks)
    return _length(problem, _gains(problem, picks, rows)) if may_be_cut else 0


def _length_from(problem: Problem, picks: Candidates, pieces: Pieces, size: int) -> int:
    """The same, from as few of so many rows as show that the list is good, or about how many picks stay."""
    gains, seen, is_dear = np.zeros(len(picks)), 0, len(picks) * size > _CHEAP_PAIRS
    for piece in pieces():
        gains += _gains(problem, picks, Target(piece.points.vectors, piece.weight))
        if _is_nearly_whole(problem, gains):
            return 0
        if (seen := seen + len(piece)) >= _ROWS_PER_GUESS * len(picks) and is_dear and problem.is_even:
            # No shorter list is worth more than all the picks, so a new one could gain little.
            is_weak = gains * (size / seen) < problem.least_gain
            if is_weak.sum() <= _MOST_WEAK * len(picks) and total(gains[is_weak]) <= MOST_LOST * total(gains):
                return 0
            if (gains * (size / seen) >= problem.least_gain).sum() * 2 * _ROWS_PER_STAY <= seen:
                return _length(problem, gains * (size / seen))
    return _length(problem, gains)


def _relisted(
    problem: Problem, first: Candidates, count: int, candidates: Candidates, rows: Target, whole: _Whole
) -> Candidates:
    grown, least = partial(_grown, problem, first, candidates, rows, whole), problem.least_gain
    head, gains, tried = grown(count)
    if count <= _FEW and (length := max(len(head), 1)) < count:
        # One spare pick is much of so short a list: half of the best pair is not the best single row.
        other = grown(length)
        if (1 - _SAME_VALUE / 2) * math.fsum(other[1].tolist()) > math.fsum(gains.tolist()):
            head, gains, tried = other
    value, weak = (math.fsum(each.tolist()) for each in (gains, gains[gains < _CLOSE * least]))
    if (weak or _CLOSE * tried.max(initial=0) > least) and weak + least > 2 * _SAME_VALUE * value:
        head = _exact(problem, head, gains, len(first), _affordable(problem, head, first, candidates, whole))
    if len(plain := plain_list(replace(problem, k=len(first)), candidates, rows)):
        head = max(head, plain, key=lambda each: total((found := whole.gains(problem, each))[found >= least]))
    return filled(head, first)


def _grown(
    problem: Problem, first: Candidates, candidates: Candidates, rows: Target, whole: _Whole, count: int
) -> tuple[Candidates, np.ndarray, np.ndarray]:
    """A list that starts from the best `count` picks; its gains; and those of the last picks tried."""
    head, gains, least = first[np.arange(0)], np.empty(0), problem.least_gain
    for _ in range(_MOST_TURNS):
        step = replace(_after(problem, head), k=min(count, len(first) - len(head)))
        opening, space = rows.opening(step, len(candidates))
        more = ranked(step, root.of_demand(step, candidates, opening, space), root.Judges(opening, space))
        more = target.told_apart(step, more, candidates, rows)
        is_new = ~pc.is_in(more.ids, head.ids).to_numpy(zero_copy_only=False)
        tried = whole.gains(step, more)
        kept = np.flatnonzero(is_new & (tried >= least))
        head, gains = joined(head, more[kept]), np.append(gains, tried[kept])
        is_rich = 2 * len(kept) > len(more)
        if len(head) == len(first) or not (is_rich or len(kept) > _SAME_VALUE / 2 * len(head)):
            break
        count = len(head) // (2 if is_rich else 8) + 1
    return head, gains, tried


def pair_work(objective: Objective, dim: int, picks: int) -> float:
    """For one candidate's exact gain from one row, after so many picks."""
    return max(dim, 64) * (1 + objective.smooth * _DEAR_PAIR / (picks + 1))


def _affordable(
    problem: Problem, head: Candidates, first: Candidates, pool: Candidates, whole: _Whole
) -> _Whole:
    """With only the likeliest candidates, if all pairs are too many to compare."""
    picked = len(head) + (0 if problem.given is None else len(problem.given))
    pairs = _EXACT_WORK / pair_work(problem.objective, head.vectors.shape[1], picked)
    (count, rows), leads = whole.sizes, first if whole.leads is None else joined(first, whole.leads)
    if (most := int(pairs / max(rows, 1))) >= count:
        return whole
    likeliest = distinct(joined(leads, pool[problem.shuffled(len(pool))[:most]]))
    likeliest = likeliest[np.arange(min(max(most, _LEADS_PER_PICK * len(first)), len(likeliest)))]
    return replace(whole, candidates=lambda: [likeliest], sizes=(len(likeliest), rows))


def _exact(problem: Problem, head: Candidates, gains: np.ndarray, most: int, whole: _Whole) -> Candidates:
    """The list, completed. If it is short, the better of that and exact greedy's after its strong picks.

    Among a few lucky rows, one that is taken out of turn can leave two others just short.
    """
    strong, value = head[np.flatnonzero(gains >= _CLOSE * problem.least_gain)], math.fsum(gains.tolist())
    is_short = value <= _SHORT * problem.least_gain and len(head) < most
    lucky = _lucky(_after(problem, strong), whole) if is_short else None
    if lucky is None:
        return _completed(problem, head, value, most, whole)
    few = replace(whole, candidates=lambda: [lucky], sizes=(len(lucky), whole.sizes[1]))
    lists = _completed(problem, head, value, most, few), _by_greedy(problem, strong, lucky, most, whole)
    return max(lists, key=lambda each: total(whole.gains(problem, each)))


def _lucky(problem: Problem, whole: _Whole) -> Candidates | None:
    """The candidates that gain enough, or None if they are many."""
    found = list[Candidates]()
    for some in _batches(whole.candidates(), _AT_ONCE):
        found.append(_gaining(problem, some, whole)[0])
        if sum(map(len, found)) > _MOST_LUCKY:
            return None
    return joined(*found) if found else None


def _gaining(problem: Problem, some: Candidates, whole: _Whole) -> tuple[Candidates, np.ndarray]:
    """Those that pass and, alone, gain enough; and their gains."""
    gains = whole.gains_alone(problem, some)
    good = np.flatnonzero(gains >= problem.least_gain)
    good = good[whole.passes(some.vectors[good])]
    return some[good], gains[good]


def _by_greedy(problem: Problem, head: Candidates, pool: Candidates, most: int, whole: _Whole) -> Candidates:
    """Lazy greedy goes on from the head, until no candidate gains enough."""
    bounds, is_fresh = np.full(len(pool), np.inf), np.zeros(len(pool), bool)
    while len(head) < most and bounds.max(initial=0) >= problem.least_gain:
        best = np.argsort(-bounds, kind="stable")[: _MOST_LUCKY // 8]
        if is_fresh[best[0]]:
            head, bounds[best[0]], is_fresh[:] = joined(head, pool[best[:1]]), 0, False
        else:
            best = best[bounds[best] >= problem.least_gain]
            bounds[best], is_fresh[best] = whole.gains_alone(_after(problem, head), pool[best]), True
    return head


def _completed(problem: Problem, head: Candidates, value: float, most: int, whole: _Whole) -> Candidates:
    """With the candidates that still gain enough, best first."""
    least, dim, count = problem.least_gain, head.vectors.shape[1], whole.sizes[0]
    if len(head) == most:
        return head

    def best(some: Candidates, gains: np.ndarray) -> tuple[Candidates, np.ndarray]:
        order = np.argsort(-gains, kind="stable")[
            : min(np.count_nonzero(gains >= least), room(most, dim) // 2)
        ]
        return some[order], gains[order]

    left, gains, seen = head[np.arange(0)], np.empty(0), 0
    for some in _batches(whole.candidates(), _AT_ONCE + 2 * len(head)):
        (good, more), seen = _gaining(_after(problem, head), some, whole), seen + len(some)
        left, gains = best(joined(left, good), np.append(gains, more))
        if (len(left) + 1) * least * (count - seen) <= _SAME_VALUE * value * seen:
            break  # the others promise next to nothing
    for _ in range(_MOST_TURNS):
        if not len(left) or len(head) == most:
            break
        kept = np.flatnonzero(whole.gains(_after(problem, head), left) >= least)
        head = joined(head, left[kept[: most - len(head)]])
        left = best(left, whole.gains_alone(_after(problem, head), left))[0]
    return head


def _batches(pieces: Iterable[Candidates], size: int) -> Iterator[Candidates]:
    for piece in pieces:
        for start in range(0, len(piece), size):
            yield piece[np.arange(start, min(start + size, len(piece)))]


def _after(problem: Problem, picks: Candidates) -> Problem:
    """With the picks given too."""
    given = picks.vectors if problem.given is None else np.concatenate([problem.given, picks.vectors])
    return replace(problem, given=given if len(given) else None)


def chosen(problem: Problem, picks: Candidates, candidates: Candidates, rows: Target) -> Candidates:
    """For a job that scores only one set: the `winner` on those rows."""
    sets = with_relisted(problem, {"": picks}, candidates, rows)
    return _better(problem, sets, partial(_gains, rows=rows))


def chosen_from(problem: Problem, picks: Candidates, pieces: Pieces, size: int) -> Candidates:
    sets = with_relisted_from(problem, {"": picks}, pieces, size, always)
    return _better(problem, sets, partial(_summed, pieces=pieces))


def chosen_for(problem: Problem, picks: Candidates, rows: Target, pieces: Pieces, size: int) -> Candidates:
    sets = with_relisted_for(problem, {"": picks}, rows, pieces, size, always)
    return _better(problem, sets, partial(_gains, rows=rows))


def _better(problem: Problem, sets: dict[str, Candidates], gains_of: _Gains) -> Candidates:
    if NAME not in sets:
        return sets[""]
    return sets[winner({name: gains_of(problem, each) for name, each in sets.items()}, problem.least_gain)]


def winner(gains: Mapping[str, np.ndarray], least_gain: float) -> str:
    """The set that would win without the least gain, unless the relisted one is clearly the better list."""
    values = {name: math.fsum(each.tolist()) for name, each in gains.items()}
    usual = max(values, key=lambda name: (name != NAME, values[name]))  # the first, in a tie
    if NAME not in gains:
        return usual
    old, new = (each[each >= least_gain].tolist() for each in (gains[usual], gains[NAME]))
    is_richer = (1 - _SAME_VALUE) * math.fsum(new) > math.fsum(old)
    is_as_rich = math.fsum(new) >= (1 - _SAME_VALUE / 2) * math.fsum(old)
    return (
        NAME
        if is_richer or (is_as_rich and abs(len(old) - len(new)) > _SAME_LENGTH * len(new) + 1)
        else usual
    )


def _gains(problem: Problem, picks: Candidates, rows: Target) -> np.ndarray:
    return rows.gains(problem, picks)


def _summed(problem: Problem, picks: Candidates, pieces: Pieces) -> np.ndarray:
    each = (_gains(problem, picks, Target(piece.points.vectors, piece.weight)) for piece in pieces())
    return sum(each, np.zeros(len(picks)))
