"""Codes, distances, objectives and exact scoring. Each gives the same bits on any CPU."""
