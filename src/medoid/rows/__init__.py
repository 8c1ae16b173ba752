"""Rows as Arrow tables: their columns, checks, placement and filters."""
