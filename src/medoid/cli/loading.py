"""`--from` under `medoid run`: the files become a collection, for as long as the command takes."""

import contextlib
import os
import re
import signal
import stat
import sys
from collections.abc import Iterator, Sequence
from typing import Any

import click

from medoid.errors import BadRequest, Error

UNDER_RUN = "MEDOID_RUN"


def has_cluster() -> bool:
    return bool(os.environ.get(UNDER_RUN))


def load(paths: list[str], reading: dict[str, Any], outputs: Sequence[str]) -> str:
    """Returns the collection's name. It has the rows, IDs and partitions that `Points.read` would give."""
    from medoid.api.locations import origin_of
    from medoid.cli.display import list_skipped
    from medoid.cli.importing import row_progress
    from medoid.client import writers
    from medoid.client.client import Client
    from medoid.client.options import open_files
    from medoid.client.transfer import for_nodes
    from medoid.readers.options import one_off_name

    options: Any = {name: value for name, value in reading.items() if name != "threads"}

    def inputs() -> Iterator[Any]:
        yield from open_files(paths, options, row_numbers=True).files_read

    def drop() -> None:
        with contextlib.suppress(Error):
            Client(patience=2).drop_collection(name)

    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))  # so a half-written file goes
    writers.refuse_inputs(outputs, inputs())
    client, name = Client(), one_off_name()
    paths = list(map(_without_dots, paths))
    if "metadata" in options:
        options["metadata"] = _without_dots(options["metadata"])
    places = [for_nodes(path) for path in (*paths, *filter(None, [options.get("metadata")]))]
    allowed = {each.url for each in client.locations() if each.team == "admin"}  # perhaps for writing too
    for root in {origin_of(place) + "/" if "://" in place else "file:///" for place in places} - allowed:
        with contextlib.suppress(BadRequest):  # the nodes cannot read such a URL, so the client does
            client.allow_location(root, team="admin")
    click.get_current_context().call_on_close(drop)
    with row_progress() as progress:
        by: Any = "client" if any(map(_is_own, places)) else None
        done = client.import_files(name, paths, read_by=by, progress=progress, **options)
    list_skipped(done.skipped)
    return name


def _without_dots(path: str) -> str:
    """The nodes read no path that has `..` in it."""
    up = None if "://" in path else re.fullmatch(r"((?:.*/)?\.\.)(/.*)?", path)
    return os.path.realpath(os.path.expanduser(up[1])) + (up[2] or "") if up else path


def _is_own(path: str) -> bool:
    """Whether only this process can read it, as with a pipe."""
    is_pipe = os.path.exists(path) and stat.S_ISFIFO(os.stat(path).st_mode)
    return is_pipe or path.startswith(("/dev/stdin", "/dev/fd/", "/proc/"))
