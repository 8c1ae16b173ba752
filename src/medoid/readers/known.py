"""How a collection knows a file that it has imported, for `--skip-known`."""

from collections.abc import Mapping, Sequence

import xxhash

from medoid.errors import HIDDEN
from medoid.readers.files import File, name_of
from medoid.readers.options import ReadOptions

Known = Mapping[str, str]
"""For the digest of each file's place, and of the IDs that its name makes, that of its version."""
SPOILED = "0" * 16
"""In place of the version of a file that an earlier release had begun to import, and never finished."""


def marks_of(files: Sequence[File], options: ReadOptions, stem: str = "") -> dict[str, str]:
    """The entries of a file of vectors, which is followed by any file of its metadata."""
    # Loading machines may keep different shares under one path, and a URL may hide what tells files apart.
    starts = [(file.is_local or HIDDEN in file.name) and file.start for file in files]
    keys = [place_key(files[0])]
    if options.id_from_path is not None:  # a file of that name in another place may take its IDs
        keys.append(ids_key(options.id_from_path, stem))
    return dict.fromkeys(keys, version_of([(file.size, file.version) for file in files], starts, options))


def place_key(file: File) -> str:
    behind_cache = file.name.partition("::")[2] if file.outermost is file else ""
    return digest((name_of(file.filesystem, file.resolved), behind_cache))


def ids_key(prefix: str, stem: str) -> str:
    return digest([prefix, stem])


def version_of(versions: list[tuple[int, str]], starts: Sequence[object], options: ReadOptions) -> str:
    kept = None if options.attributes is None else sorted(options.attributes)
    types = sorted(options.types.items())
    how = options.id_column, options.vector_column, options.id_from_path, kept, *types
    return digest([(versions, starts), how])


def version_known(files: Sequence[File], marks: Known, known: Known) -> tuple[str, str | None]:
    """A file's version, and the one of which the collection has the rows, if that can be told."""
    (place, own), *others = marks.items()
    had = known.get(place)
    is_sure = all(known.get(key, had) == had for key, _ in others)
    return own, had if is_sure and all(each.has_version for each in files) else None


def digest(facts: object) -> str:
    return xxhash.xxh3_64_hexdigest(ascii(facts).encode())
