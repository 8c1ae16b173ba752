"""Users' files as checked rows, and as lists of IDs."""

from medoid.client.readers.id_files import read_ids
from medoid.client.readers.source import ReadOptions, Source, open_source

__all__ = ["ReadOptions", "Source", "open_source", "read_ids"]
