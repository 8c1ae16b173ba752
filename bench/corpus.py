"""The data that the main job is timed on."""

from bench.generators.corpus import DAYS, SOURCE_NAMES, SOURCES, Corpus

__all__ = ["DAYS", "SOURCES", "SOURCE_NAMES", "Corpus"]
