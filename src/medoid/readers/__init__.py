"""Users' files as checked rows, and as lists of IDs."""

from medoid.readers.id_files import read_ids
from medoid.readers.options import ReadOptions
from medoid.readers.source import Source, open_source

__all__ = ["ReadOptions", "Source", "open_source", "read_ids"]
