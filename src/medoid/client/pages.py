"""Saves a report, so that its relative paths lead to the pictures wherever it is written."""

import html
import logging
import os
import re
from collections.abc import Iterable
from urllib.parse import quote, unquote

from medoid.api.locations import LOCAL, local_path
from medoid.client.writers import PathLike, write_text
from medoid.exporting.stores import is_remote

_log = logging.getLogger(__name__)
_RELATIVE = re.compile(r'<img src="([^/":][^":]*)"')  # in a path the page has escaped any ':' or '"'


def write_page(path: PathLike, page: str, near: Iterable[PathLike] = ()) -> None:
    """The paths start where most of them exist: at the page, in the current folder, or at one of `near`."""
    if pictures := {unquote(html.unescape(source)) for source in _RELATIVE.findall(page)}:
        home = os.path.dirname(os.path.abspath(local_path(path)))
        places = [os.path.abspath(local_path(each)) for each in near]
        folders = [home, os.getcwd(), *places, *map(os.path.dirname, places)]
        found = [sum(os.path.isfile(os.path.join(folder, each)) for each in pictures) for folder in folders]
        if not any(found):
            _log.warning(f"no picture was found, such as {min(pictures)!r}: run this where the paths start")
        if (folder := folders[found.index(max(found))]) != home:
            # No relative path leads from a store to this machine.
            start, way = (LOCAL, folder) if is_remote(path) else ("", os.path.relpath(folder, home))
            base = start + quote(os.fsencode(way))
            page = page.replace("<head>", f'<head>\n<base href="{base}/">', 1)
    write_text(path, page)
