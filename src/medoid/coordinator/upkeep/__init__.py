"""Upkeep that one coordinator at a time does for all: repair, compaction and garbage collection."""
