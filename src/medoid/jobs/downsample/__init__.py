"""Keeping a large share of the rows, by facility location on a graph of their neighbours."""
