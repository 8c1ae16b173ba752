"""Tells when the offers of several regions serve the same rows.

A wide cluster is offered by every region that it touches, at nearly its full worth. The root sees the
overlap, but only if the copies have left room in its pool for other offers.
"""

import numpy as np

from medoid.kernels.codes import scramble
from medoid.tree.solve import Solution

MARKS = 2
"""For each offer. Regions see different parts of a cluster, so with one a cluster passes for three."""
_NO_ROW = np.iinfo(np.uint32).max


def marks(offers: Solution) -> np.ndarray:
    """For each offer, the numbers of some rows that it serves. Every region draws them alike, by gain."""
    picks, demand = offers.picks, offers.sample.demand()
    assert demand.weight is not None and demand.loss is not None
    gain = demand.weight * (demand.loss - picks.loss)
    served = np.flatnonzero((picks.owner >= 0) & (gain > 0))
    owner, number = picks.owner[served], offers.sample.rows["number"][served]
    order = np.lexsort((scramble(number) / gain[served], owner))
    owner, number = owner[order], number[order]
    place = np.arange(len(owner)) - np.searchsorted(owner, owner)
    found, is_mark = np.full((len(picks.index), MARKS), _NO_ROW, "<u4"), place < MARKS
    found[owner[is_mark], place[is_mark]] = number[is_mark]
    return found


def is_copy(marks: np.ndarray) -> np.ndarray:
    """Whether each offer shares a mark with an earlier one."""
    _, first, kind = np.unique(marks.ravel(), return_index=True, return_inverse=True)
    is_repeated = (first[kind] < np.arange(marks.size)).reshape(marks.shape)
    return (is_repeated & (marks != _NO_ROW)).any(axis=1)
