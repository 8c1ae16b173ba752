"""Finding the pairs of rows that reach a cosine. Codes find them, and the stored vectors decide."""

import math
from dataclasses import dataclass
from typing import Protocol, TypeVar

import numpy as np

from medoid.kernels import search
from medoid.kernels.codes import Codes, Space
from medoid.kernels.exact import cosines, nearest_above

_SLACK = 1e-5  # of a squared length: float32's rounding
_FEW_PAIRS = 1 << 16


@dataclass(frozen=True)
class Rows:
    """Some rows of a matrix, with their codes."""

    vectors: np.ndarray
    places: np.ndarray
    codes: Codes

    @staticmethod
    def of(vectors: np.ndarray, space: Space, threads: int) -> "Rows":
        return Rows(vectors, np.arange(len(vectors)), space.encode(vectors, threads))

    def __len__(self) -> int:
        return len(self.places)

    def __getitem__(self, rows: np.ndarray | slice) -> "Rows":
        return Rows(self.vectors, self.places[rows], self.codes[rows])


Listed = TypeVar("Listed", Rows, np.ndarray, contravariant=True)


class Search(Protocol[Listed]):
    """A `Finder` of rows that are held, or the `Blocks` of those that are not."""

    def pairs(self, points: Listed, sites: Listed, room: int) -> tuple[np.ndarray, np.ndarray] | None: ...

    def counts(self, points: Listed, sites: Listed) -> np.ndarray: ...


@dataclass(frozen=True)
class Finder:
    threshold: float
    threads: int

    @property
    def reach(self) -> float:
        """The threshold, as a distance between vectors of length 1."""
        return math.sqrt(2 - 2 * self.threshold)

    def cosines(self, points: Rows, point: np.ndarray, sites: Rows, site: np.ndarray) -> np.ndarray:
        return cosines(points.vectors, points.places[point], sites.vectors, sites.places[site], self.threads)

    def nearest(self, points: Rows, sites: Rows, count: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The point, site and exact cosine of the copies among each point's nearest sites, nearest first.

        A point that has any copy gets one, even if the codes put other sites before it.
        """
        if not (len(points) and len(sites)):
            return np.empty(0, np.int64), np.empty(0, np.int64), np.empty(0)
        index, distance = search.top(points.codes, sites.codes, count, self.threads)
        is_near = distance < (self.reach**2 + self._error(points.codes))[:, None]
        point, site = is_near.nonzero()[0], index[is_near]
        cosine = self.cosines(points, point, sites, site)
        if len(unsure := np.setdiff1d(np.flatnonzero(is_near[:, -1]), point[cosine >= self.threshold])):
            floor = np.full(len(unsure), np.nextafter(self.threshold, -np.inf))
            vectors = points.vectors[points.places[unsure]], sites.vectors[sites.places]
            found = nearest_above(*vectors, floor, self.threads)
            more = unsure, found.nearest, found.closeness
            point, site, cosine = map(np.append, (point, site, cosine), more)
        passes = np.flatnonzero(cosine >= self.threshold)
        passes = passes[np.argsort(point[passes], kind="stable")]
        return point[passes], site[passes], cosine[passes]

    def nearest_among(self, points: Rows, sites: Rows, ends: np.ndarray) -> tuple[np.ndarray, ...]:
        """As `nearest`, in no order, if each point may have only the sites before its end.

        Those are cut into a few runs, of which each may give it a copy. Other points share the runs.
        """
        is_whole = ends >= len(sites)
        whole, rest = np.flatnonzero(is_whole), np.flatnonzero(~is_whole & (ends > 0))
        point, site, cosine = self.nearest(points if is_whole.all() else points[whole], sites, 1)
        found = [(whole[point], site, cosine)]
        if 0 < len(rest) * len(sites) <= _FEW_PAIRS:
            marks = self.marks(points[rest], sites) & (np.arange(len(sites)) < ends[rest, None])
            point, site = marks.nonzero()
            cosine = self.cosines(points, point := rest[point], sites, site)
            best = np.lexsort((-cosine, point))
            best = best[(np.diff(point[best], prepend=-1) != 0) & (cosine[best] >= self.threshold)]
            found.append((point[best], site[best], cosine[best]))
        elif len(rest):
            some, middle = points[rest], int(np.sort(ends[rest])[len(rest) // 2])
            for run in slice(0, middle), slice(middle, None):
                point, site, cosine = self.nearest_among(some, sites[run], ends[rest] - run.start)
                found.append((rest[point], site + run.start, cosine))
        return tuple(map(np.concatenate, zip(*found, strict=True)))

    def pairs(self, points: Rows, sites: Rows, room: int) -> tuple[np.ndarray, np.ndarray] | None:
        """The point and site of every pair of copies, by site, or None if they are too many.

        Only the doubtful ones are measured exactly.
        """
        error = self._error(points.codes)
        found = search.pairs(points.codes, sites.codes, self.reach**2 + error, room, None, self.threads)
        if found is None:
            return None
        begin, end, point, distance, _ = found
        order = search.places_of_runs(begin, end)
        point, site = point[order], np.arange(len(sites)).repeat(end - begin)
        passes = distance[order] < (self.reach**2 - error)[point]
        doubtful = np.flatnonzero(~passes)
        passes[doubtful] = self.cosines(points, point[doubtful], sites, site[doubtful]) >= self.threshold
        return point[passes], site[passes]

    def counts(self, points: Rows, sites: Rows) -> np.ndarray:
        """About how many copies each site has among the points. Only the codes are asked."""
        span = self.reach**2 / 256 + _SLACK
        limit, slope = (np.full(len(points), each, np.float32) for each in (self.reach**2 + span, 1 / span))
        return search.gains(sites.codes, points.codes, limit, slope, span, self.threads)

    def marks(self, points: Rows, sites: Rows) -> np.ndarray:
        """For each point and site, whether they are copies. Only the doubtful are measured exactly."""
        distance, error = search.distances(points.codes, sites.codes), self._error(points.codes)[:, None]
        marks = distance < self.reach**2 - error
        doubtful = np.flatnonzero((distance < self.reach**2 + error) ^ marks)
        point, site = np.divmod(doubtful, len(sites))
        marks[point, site] = self.cosines(points, point, sites, site) >= self.threshold
        return marks

    def _error(self, codes: Codes) -> np.ndarray:
        """What rounding hardly ever adds to the squared distance from each row to a copy: five deviations."""
        width = codes.values.shape[1]
        # The copy may lie further from the centre, and so be rounded more coarsely.
        length = np.sqrt(codes.norm) + np.float32(self.reach)
        step = np.maximum(codes.scale, length * np.float32(min(4 / math.sqrt(width), 1) / 63))
        return step * (4.1 * self.reach + (width / 4 + 4) * step) + _SLACK * length * length + 1e-12
