"""Generated data in which every row belongs to a topic, and most topics are small."""

from functools import cached_property

import numpy as np

from bench.generators.stream import Stream, exact_product, falling, unit


class LongTail(Stream):
    """Zipf topics in 200 families, around a common mean, with a slowly falling spectrum on turned axes."""

    def __init__(self, *arguments, topics: int = 20_000, noise: float = 0.9) -> None:
        super().__init__(*arguments)
        self.topics, self.noise = topics, noise
        self.spectrum = unit(falling(self.dim, 0.4))

    @cached_property
    def axes(self) -> np.ndarray:
        return self.rotation()

    def topic(self, ids: np.ndarray) -> np.ndarray:
        return self.zipf("topic", ids, self.topics, first=5)

    def spread(self, topic: np.ndarray) -> np.ndarray | float:
        return self.noise

    def make(self, ids: np.ndarray) -> np.ndarray:
        topic = self.topic(ids)
        centres = self.normal("centre", topic) + 0.7 * self.normal("family", topic % 200) + 0.5
        vectors = centres + self.spread(topic) * self.normal("noise", ids)
        return exact_product(vectors * self.spectrum, self.axes)


class UnevenSpreads(LongTail):
    """Some topics are ten times as wide as others, whatever their sizes."""

    def spread(self, topic: np.ndarray) -> np.ndarray:
        return self.noise * (0.15 + 1.35 * self.uniform("spread", topic, 1).T)


class WideTopics(Stream):
    """A topic for every 16 rows, so most have too few for a pick. Each row lies at its own distance."""

    @cached_property
    def axes(self) -> np.ndarray:
        return self.rotation()

    def topic(self, ids: np.ndarray) -> np.ndarray:
        return self.zipf("topic", ids, self.points // 16, 0.9)

    def make(self, ids: np.ndarray) -> np.ndarray:
        noise = (0.3 + 0.5 * self.uniform("spread", ids, 1).T) * self.normal("noise", ids)
        own = (0.8 * self.normal("centre", self.topic(ids)) + noise) * unit(falling(self.dim, 0.5))
        return exact_product(own, self.axes) + self.direction("mean", np.arange(1))


class EvenBlobs(Stream):
    """2,000 round clusters of one size, each as wide as it is far from the origin."""

    def topic(self, ids: np.ndarray) -> np.ndarray:
        return self.zipf("topic", ids, 2000, power=0)

    def make(self, ids: np.ndarray) -> np.ndarray:
        return self.normal("centre", self.topic(ids)) + self.normal("noise", ids)


class Domains(Stream):
    """Five sources, one after another, each with its own cone, axes, spread and tail of topics."""

    ENDS = np.array([0.6, 0.85, 0.96, 0.995])
    NOISE = np.array([1.0, 0.5, 1.3, 0.3, 0.8], np.float32)

    def domain(self, ids: np.ndarray) -> np.ndarray:
        return np.searchsorted(self.ENDS, ids / self.points)

    def topic(self, ids: np.ndarray) -> np.ndarray:
        return 5 * self.zipf("topic", ids, 3000, first=3) + self.domain(ids)

    def make(self, ids: np.ndarray) -> np.ndarray:
        domain = self.domain(ids)
        spectra, cones = (
            unit(np.square(self.normal("axes", np.arange(5)))),
            self.direction("cone", np.arange(5)),
        )
        own = self.normal("centre", self.topic(ids)) + self.NOISE[domain, None] * self.normal("noise", ids)
        return unit(own * spectra[domain] + cones[domain])


class Taxonomy(Stream):
    """A tree of four levels, with 12 to 30 unequal branches at each. A topic is a node of the third."""

    def path(self, ids: np.ndarray) -> list[np.ndarray]:
        nodes = [np.zeros_like(ids)]
        for level, branches in enumerate((12, 30, 30, 20)):
            nodes.append(nodes[-1] * branches + self.zipf(f"branch {level}", ids, branches, 1.1))
        return nodes

    def topic(self, ids: np.ndarray) -> np.ndarray:
        return self.path(ids)[3]

    def make(self, ids: np.ndarray) -> np.ndarray:
        steps = zip(self.path(ids), (0.6, 0.6, 0.7, 0.8, 0.4), strict=True)
        centres = sum(size * self.normal(f"level {i}", node) for i, (node, size) in enumerate(steps))
        return unit((centres + 0.9 * self.normal("noise", ids)) * falling(self.dim, 0.5, first=6))


class Subspaces(Stream):
    """8,000 Zipf topics, each stretched along four axes of its own, by its own amount."""

    def topic(self, ids: np.ndarray) -> np.ndarray:
        return self.zipf("topic", ids, 8000, 1.15, first=10)

    def make(self, ids: np.ndarray) -> np.ndarray:
        topic, places = self.topic(ids), self.normal("place", ids)
        within = sum(places[:, [i]] * self.normal(f"axis {i}", topic) for i in range(4))
        within *= 0.1 + 0.4 * self.uniform("spread", topic, 1).T
        mean = self.normal("mean", np.arange(1))
        return unit(0.6 * mean + self.normal("centre", topic) + within + 0.45 * self.normal("noise", ids))


class Documents(Stream):
    """Sums of five words of a Zipf vocabulary, so clusters overlap. The weightiest word is the topic."""

    def topic(self, ids: np.ndarray) -> np.ndarray:
        return self.zipf("word 0", ids, 60_000, first=20)

    def make(self, ids: np.ndarray) -> np.ndarray:
        vectors = 1.2 * self.normal("word", self.topic(ids)) + 0.4 * self.normal("noise", ids)
        for i, weight in enumerate(self.uniform("weight", ids, 4), 1):
            vectors += 0.9 * weight[:, None] * self.normal("word", self.zipf(f"word {i}", ids, 60_000))
        return vectors * unit(falling(self.dim, 0.3))


class Clips(Stream):
    """Frames of 40,000 videos of Zipf lengths: near copies along a bent path. A topic is a video."""

    def topic(self, ids: np.ndarray) -> np.ndarray:
        return self.zipf("clip", ids, 40_000, 0.8, first=30)

    def make(self, ids: np.ndarray) -> np.ndarray:
        clip, time = self.topic(ids), 2 * self.uniform("time", ids, 1).T - 1
        path = time * self.normal("drift", clip) + time * time * self.normal("bend", clip)
        scene = self.normal("genre", clip % 300) + 0.8 * self.normal("scene", clip)
        return unit(scene + 0.5 * path + 0.08 * self.normal("noise", ids))


class Activations(Stream):
    """As an image model's pooled outputs: sparse, never negative, and of lengths that vary fivefold."""

    def topic(self, ids: np.ndarray) -> np.ndarray:
        return self.zipf("class", ids, 6000, 0.9, first=4)

    def make(self, ids: np.ndarray) -> np.ndarray:
        topic, bias = self.topic(ids), self.normal("bias", np.arange(1))
        inputs = 0.7 * self.normal("kind", topic % 40) + 0.8 * self.normal("class", topic) + 0.5 * bias
        outputs = np.maximum(inputs + 0.8 * self.normal("noise", ids), 0.01)
        return outputs * (0.3 + 1.2 * self.uniform("length", ids, 1).T)


class Modalities(Stream):
    """Images and captions of 12,000 Zipf concepts, in two narrow cones. The last fifth are the captions."""

    def topic(self, ids: np.ndarray) -> np.ndarray:
        return 2 * self.zipf("concept", ids, 12_000, first=8) + (ids >= 0.8 * self.points)

    def make(self, ids: np.ndarray) -> np.ndarray:
        concept, is_caption = np.divmod(self.topic(ids), 2)
        noise = np.where(is_caption, np.float32(0.6), np.float32(1.1))[:, None] * self.normal("noise", ids)
        content = (self.normal("concept", concept) + noise) * unit(falling(self.dim, 0.6, first=10))
        return unit(content + 1.6 * self.direction("cone", np.arange(2))[is_caption])
