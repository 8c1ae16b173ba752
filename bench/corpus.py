"""The data that the main job is timed on: skewed, overlapping, not centred, and sorted by source."""

import numpy as np

from bench.generators.stream import Stream, skewed, unit

SOURCES, DAYS = 40, 365
SOURCE_NAMES = np.array([f"s{source:02}" for source in range(SOURCES)])
TOPICS, BRANCHES, CONCEPTS = 1024, 64, 4093


class Corpus(Stream):
    """Unit vectors that imitate the embeddings of a crawl.

    A point is a topic, a subtopic and a detail, each drawn with skew and given a random strength, plus
    noise nearly as long as their sum. All three come from one table of concepts, so clusters
    overlap and a search cannot skip most of them for free. Source r holds a share of the rows in proportion
    to 1/r, and favours its own topics. `day` rises from 0 to 364 within each source.
    """

    def __init__(self, points: int, dim: int = 64, seed: int = 0, dtype: str = "float32") -> None:
        super().__init__(points, dim, seed, dtype)
        shares = np.cumsum(1 / np.arange(1, SOURCES + 1))
        self.source_starts = np.append(0, shares / shares[-1] * points).astype(np.int64)
        self.spectrum = unit(1 / np.sqrt(1 + np.arange(dim, dtype=np.float32) / 8))
        self.concepts = self.normal("concept", np.arange(CONCEPTS)) * self.spectrum
        self.offset = 0.25 * self.direction("offset", np.arange(1))

    def source(self, ids: np.ndarray) -> np.ndarray:
        return np.searchsorted(self.source_starts, ids, "right") - 1

    def attributes(self, ids: np.ndarray) -> dict[str, np.ndarray]:
        source = self.source(ids)
        day = (ids - self.source_starts[source]) * DAYS // np.diff(self.source_starts)[source]
        return {"source": SOURCE_NAMES[source], "day": day}

    def make(self, ids: np.ndarray) -> np.ndarray:
        own, topic, subtopic, detail, noise, *strengths = self.uniform("row", ids, 8)
        topic = (skewed(topic, TOPICS) + (own < 0.7) * (self.source(ids) + 1) * 25) % TOPICS
        subtopic = topic * 67 + skewed(subtopic, BRANCHES) + TOPICS
        detail = subtopic * 71 + skewed(detail, BRANCHES)
        vectors = self.normal("noise", ids)
        vectors *= self.spectrum
        vectors *= np.sqrt(np.sqrt(noise))[:, None]
        for concept, strength in zip((topic, subtopic, detail), strengths, strict=True):
            vectors += self.concepts[concept % CONCEPTS] * (0.2 + 0.7 * strength)[:, None]
        return unit(vectors + self.offset)
