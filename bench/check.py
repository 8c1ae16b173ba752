"""The objective of a subset in float64, computed without any of medoid's code."""

from bench.oracles.check import nearest, require, scores, value

__all__ = ["nearest", "require", "scores", "value"]
