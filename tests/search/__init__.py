"""Seeded histories on a simulated cluster, held to a model of the promises."""
