"""The few sets of three machines on which files lie. journal/triples.md has the figures.

Machines that fail together put a file out of reach only if they include a whole triple.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from medoid.catalog.placement import Triple
from medoid.coordinator.data.replicas.spreading import as_people_count
from medoid.protocol.copies import COPIES

# Triples for each machine. Within these bounds a machine that comes or goes only takes or leaves places.
_FEWEST, _MOST = 0.8, 1.125
# A new partner is a fifth of all names away. One stays until that is an eighth, so that few move.
_APART, _STILL_APART = 5, 8
_CLOSE, _TOGETHER = 1, 3  # the risk of a pair; two of the first are less than one of the second
_EMPTY = -1


class Machine(NamedTuple):
    rack: str
    nodes: int


def mend(old: Sequence[Triple], machines: Mapping[str, Machine]) -> tuple[Triple, ...]:
    """The triples for these machines, with few changes. Mending the result again changes nothing."""
    names = sorted(machines, key=as_people_count)
    if len(names) <= COPIES:
        return (tuple(names),)
    numbers = {name: number for number, name in enumerate(names)}
    rows = [[numbers.get(name, _EMPTY) for name in triple] for triple in old if len(triple) == COPIES]
    if not _FEWEST <= len(rows) / len(names) <= _MOST:
        rows.sort(key=lambda row: row.count(_EMPTY))
        rows = [*rows, *([_EMPTY] * COPIES for _ in names)][: len(names)]
    table = _Table(rows, names, [machines[name] for name in names])
    table.fill()
    while table.improve():
        pass
    return tuple(tuple(names[number] for number in row) for row in rows)


class _Table:
    """Machines are numbered in the order of their names. Their places follow their numbers of nodes."""

    def __init__(self, rows: list[list[int]], names: Sequence[str], machines: Sequence[Machine]) -> None:
        self._rows = rows
        self._nodes = np.array([machine.nodes for machine in machines])
        self._numbers = np.arange(len(names))
        labels, self._racks = np.unique([machine.rack for machine in machines], return_inverse=True)
        self._has_rack = np.array([bool(machine.rack) for machine in machines]) & (sum(map(bool, labels)) > 1)
        self._hashes = np.array([xxh3_64_intdigest(name.encode()) for name in names], np.uint64)
        self._rows_of = defaultdict[int, list[int]](list)
        for at, row in enumerate(rows):
            for machine in row:
                self._rows_of[machine].append(at)
        self._places = np.array([len(self._rows_of[machine]) for machine in range(len(names))])

    def fill(self) -> None:
        for place in range(COPIES):
            for at, row in enumerate(self._rows):
                if row[place] == _EMPTY:
                    self._put(at, place, self._best(at, self._risks(row, place)))

    def improve(self) -> bool:
        """Part machines that fail together, and even out the places. False if there was nothing to do."""
        moved = False
        for at, row in enumerate(self._rows):
            for place, own in enumerate(row):
                risks = self._risks(row, place)
                loads = self._loads(self._places - (self._numbers == own))
                more = risks // _TOGETHER - risks[own] // _TOGETHER
                if (better := (more < 0) | ((more == 0) & (loads < loads[own]))).any():
                    self._put(at, place, self._best(at, np.where(better, risks, np.inf)))
                    moved = True
        return moved

    def _loads(self, places: np.ndarray) -> np.ndarray:
        """Whoever has the least is due the next place. However small, a machine is due its first."""
        return (places + 0.5) / self._nodes * (places > 0)

    def _risks(self, row: list[int], place: int) -> np.ndarray:
        """Of each machine in that place."""
        count = len(self._numbers)
        risks = np.zeros(count, int)
        for other in (each for at, each in enumerate(row) if at != place and each != _EMPTY):
            gaps = abs(self._numbers - other)
            by_name = np.where(gaps < count // _STILL_APART, _TOGETHER, _CLOSE * (gaps < count // _APART))
            by_rack = _TOGETHER * (self._racks == self._racks[other])
            risks += np.where(self._has_rack & self._has_rack[other], by_rack, by_name)
            risks[other] += COPIES * _TOGETHER
        return risks

    def _best(self, at: int, risks: np.ndarray) -> int:
        """The safest, the lightest, and then a new partner, so that a dead machine's work spreads widely."""
        loads = np.where(risks == risks.min(), self._loads(self._places), np.inf)
        is_tied = loads == loads.min()
        is_new = is_tied.copy()
        for other in set(self._rows[at]) - {_EMPTY}:
            is_new[[each for row in self._rows_of[other] for each in self._rows[row] if each != _EMPTY]] = (
                False
            )
        tied = np.flatnonzero(is_new if is_new.any() else is_tied)
        draw = np.uint64(xxh3_64_intdigest(f"{at} {self._rows[at]}".encode()) | 1)
        return int(tied[(self._hashes[tied] * draw).argmin()])

    def _put(self, at: int, place: int, machine: int) -> None:
        if (old := self._rows[at][place]) != _EMPTY:
            self._rows_of[old].remove(at)
            self._places[old] -= 1
        self._rows[at][place] = machine
        self._rows_of[machine].append(at)
        self._places[machine] += 1
