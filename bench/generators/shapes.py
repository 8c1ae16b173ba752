"""Generated data of unlike shapes, each hard for selection in its own way."""

import numpy as np

from bench.corpus import Corpus
from bench.generators.stream import Stream, exact_product, falling, skewed, unit


class Duplicates(Corpus):
    """Nine rows in ten copy one of the first tenth, a few of them very often; half the copies are exact."""

    def make(self, ids: np.ndarray) -> np.ndarray:
        which, altered = self.uniform("copy", ids, 2)
        originals = self.points // 10
        copied = np.where(ids < originals, ids, skewed(which, originals))
        vectors = super().make(copied * 10)
        return vectors + 0.02 * self.direction("edit", ids) * (altered < 0.5)[:, None]


class Uncentred(Corpus):
    """As a language model's raw states: a narrow cone, and a few axes far larger than the rest."""

    def make(self, ids: np.ndarray) -> np.ndarray:
        vectors = super().make(ids) + 2 * self.direction("cone", np.arange(1))
        vectors[:, 100::200] = 1.5 + 12 * vectors[:, 100::200]
        return vectors


class Unnormalised(Corpus):
    """Lengths from about 2 to several hundred, as in a recommender's item vectors."""

    def make(self, ids: np.ndarray) -> np.ndarray:
        return super().make(ids) * (2 / np.sqrt(self.uniform("length", ids, 1).T))


class Sheets(Stream):
    """Sixteen curved five-dimensional sheets, of skewed size and uneven density."""

    def make(self, ids: np.ndarray) -> np.ndarray:
        which, *place = self.uniform("row", ids, 6)
        place = [2 * u * u - 1 for u in place]
        terms = [np.ones_like(which), *place, *(place[i] * place[i - 1] for i in range(5))]
        sheet, axes = skewed(which, 16), self.direction("axis", np.arange(16 * len(terms)))
        vectors = sum(term[:, None] * axes[16 * i + sheet] for i, term in enumerate(terms))
        return unit(vectors + 0.1 * self.direction("noise", ids))


class Cloud(Stream):
    """No clusters: one Gaussian, off the origin, whose axes shrink as those of embeddings do."""

    def make(self, ids: np.ndarray) -> np.ndarray:
        spectrum = unit(1 / np.sqrt(1 + np.arange(self.dim, dtype=np.float32)))
        return self.normal("row", ids) * spectrum + 0.4 * self.direction("offset", np.arange(1))


class HeavyCloud(Stream):
    """No clusters, but a dense core and far outliers around a mean off the origin."""

    def make(self, ids: np.ndarray) -> np.ndarray:
        radius = 0.5 / np.sqrt(np.sqrt(self.uniform("radius", ids, 1).T))
        offset = 0.5 * self.direction("offset", np.arange(1))
        return radius * self.normal("row", ids) * unit(falling(self.dim, 0.7, first=3)) + offset


class Folded(Stream):
    """One manifold of ten dimensions, folded by a random network of two layers."""

    def make(self, ids: np.ndarray) -> np.ndarray:
        inner, outer = self.normal("inner", np.arange(10)), self.direction("outer", np.arange(self.dim))
        hidden = np.abs(exact_product(self.normal("place", ids)[:, :10], inner)) - 2
        return unit(exact_product(hidden, outer) + 0.2 * self.normal("noise", ids))


class Boilerplate(Stream):
    """Six rows in ten are light edits of 50,000 Zipf templates. The rest are all unlike."""

    def make(self, ids: np.ndarray) -> np.ndarray:
        copied, edit = self.uniform("row", ids, 2)
        source = np.where(copied < 0.6, self.zipf("template", ids, 50_000), 50_000 + ids)
        vectors = self.normal("text", source) + 0.3 * (edit * edit)[:, None] * self.normal("edit", ids)
        return unit(vectors * falling(self.dim, 0.5, first=2))
