"""Accepting jobs and driving them over the nodes."""
