"""File formats and the on-disk store."""
