"""How a collection knows a file that it has imported, for `--skip-known`."""

from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING

import xxhash

from medoid.errors import HIDDEN
from medoid.readers.files import File, name_of

if TYPE_CHECKING:
    from medoid.readers.source import ReadOptions

Known = Mapping[str, str]
"""For the digest of each file's place, that of its version and of how it was read."""


def mark_of(files: Sequence[File], options: "ReadOptions") -> tuple[str, str]:
    """The entry of a file of vectors, which is followed by any file of its metadata."""
    first = files[0]  # whose path may not say in which archive it is
    place = name_of(first.filesystem, first.resolved), first.name.partition("::")[2]
    # Loading machines may keep different shares under one path, and a URL may hide what tells files apart.
    starts = [(file.is_local or HIDDEN in file.name) and file.start for file in files]
    versions = [(file.size, file.tag or file.changed) for file in files], starts
    kept = None if options.attributes is None else sorted(options.attributes)
    how = options.id_column, options.vector_column, options.id_from_path, kept
    return digest(place), digest([versions, how])


def is_known(files: Sequence[File], options: "ReadOptions", known: Known) -> bool:
    place, version = mark_of(files, options)
    return known.get(place) == version and all(file.has_version for file in files)


def digest(facts: object) -> str:
    return xxhash.xxh3_64_hexdigest(ascii(facts).encode())
