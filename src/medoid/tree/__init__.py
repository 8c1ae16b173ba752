"""Composable core-sets: what leaves, mergers and the root compute, and how much each may send."""
