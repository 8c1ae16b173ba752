"""Purges: erasing rows from every file, record, backup and result."""
