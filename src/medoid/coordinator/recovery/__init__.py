"""Backups of the catalog, and restores from them."""
