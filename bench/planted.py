"""Instances whose best subset is known."""

from bench.generators.planted import FAMILIES, POINTS_PER_PICK, Planted, plant

__all__ = ["FAMILIES", "POINTS_PER_PICK", "Planted", "plant"]
