"""Bringing rows that are near each other to one task, for the jobs that have an answer for every row."""
