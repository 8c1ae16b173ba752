"""Imports: each takes a turn, stages its numbered parts, and takes effect in one commit."""
