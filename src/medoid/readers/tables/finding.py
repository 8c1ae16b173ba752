"""Which of a user's paths are tables."""

import re
from collections.abc import Callable, Sequence
from functools import partial

from medoid.errors import BadRequest
from medoid.readers.files import Found, UrlToFs, reading
from medoid.readers.tables import delta, iceberg, lance
from medoid.readers.tables.places import Places
from medoid.readers.tables.table import Table, by_library

_IN_METADATA = re.compile(r".*/metadata/[^/]*\.metadata\.json")  # some catalogs have names of their own
_Open = Callable[[str | None], Table]


def tables_among(
    found: Sequence[Found], version: str | None, confinement: UrlToFs | None, as_given: bool = False
) -> list[Table]:
    """All of them are, or none."""
    ways = [_way_to_open(each, confinement, as_given) for each in found]
    if any(ways) and not all(ways):
        table, other = (
            next(each for each, way in zip(found, ways, strict=True) if bool(way) == it) for it in (1, 0)
        )
        raise BadRequest(f"{table.name} is a table, and {other.name} is not; give each a command of its own")
    tables = []
    for each, way in zip(found, ways, strict=True):
        if way:
            with reading(each.name), by_library(way[0], each.name):
                tables.append(way[1](version))
    by_place: dict[tuple[str, str], Table] = {}
    for own in tables:  # one that is given twice is read once
        first = by_place.setdefault((own.at.kind, own.at.location), own)
        if [each.changed for each in first.pieces] != [each.changed for each in own.pieces]:
            raise BadRequest(f"the paths name several versions of the table {own.at.location}; give just one")
    return list(by_place.values())


def _way_to_open(found: Found, confinement: UrlToFs | None, as_given: bool) -> tuple[str, _Open] | None:
    if not found.is_folder:
        (file,) = found.files
        is_metadata = iceberg.METADATA.fullmatch(file.place) or _IN_METADATA.fullmatch(file.place)
        return (
            ("Iceberg", partial(iceberg.open_iceberg, Places(file.filesystem, confinement), [file], True))
            if is_metadata
            else None
        )
    places, root = Places(found.filesystem, confinement), found.root.rstrip("/")
    if f"{found.name.rstrip('/')}/{delta.LOG}" in found.hidden:
        with reading(found.name):
            if delta.log_of(found.filesystem, root):
                return "Delta", partial(delta.open_delta, places, root)
    inside = {file.place.removeprefix(root + "/"): file for file in found.files}
    if manifests := list(filter(lance.MANIFEST.fullmatch, inside)):
        return "Lance", partial(lance.open_lance, found.filesystem, root, manifests)
    notes = [file for name, file in inside.items() if name.rpartition("/")[0] == "metadata"]
    if notes := [file for file in notes if iceberg.METADATA.fullmatch(file.place)]:
        return "Iceberg", partial(iceberg.open_iceberg, places, notes, as_given)
    return None
