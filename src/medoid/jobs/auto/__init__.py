"""Measuring gamma or the threshold for a request that says `auto`."""
