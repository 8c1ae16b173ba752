"""What a web server's page lists. fsspec drops links such as `http_logs.csv`, and cuts others."""

import re
from html.parser import HTMLParser
from typing import Any
from urllib.parse import urldefrag, urljoin

# Only a link that is not made of pieces.
_IN_SCRIPT = re.compile(r"""<a\s[^>]*?href=(\\?["'])([-\w@:%.~/=][-+\w@:%.~/=?&;]*)\1""")
_ENDING = re.compile(r"\.[0-9]?[A-Za-z][A-Za-z0-9]*$")
_NAME_WITH_COLON = re.compile(r"(?i)(?!(mailto|javascript|tel|data):)[a-z][-+.a-z0-9]*:(?!/)")


class _Links(HTMLParser):
    def __init__(self) -> None:
        super().__init__()
        self.found: list[str] = []
        self.shown_as_folders: set[str] = set()
        self._open: list[str] = []

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        if tag == "a":
            self._open = [value.strip() for name, value in attrs if name == "href" and value]
            self.found += self._open

    def handle_endtag(self, tag: str) -> None:
        if tag == "a":
            self._open = []

    def handle_data(self, data: str) -> None:
        if re.fullmatch(r"[^/]+/", data.strip()):
            self.shown_as_folders.update(self._open)
        self.found += re.findall(r"https?://[-\w@:%+.~#?&/=]+", data)
        self.found += [link.replace("&amp;", "&") for _, link in _IN_SCRIPT.findall(data)]


def entries_at(filesystem: Any, folder: str) -> list[dict[str, Any]]:
    """The links that lead to somewhere under a folder, in the form of `ls`. An "other" may be a folder."""
    page, links = f"{folder.rstrip('/')}/", _Links()
    links.feed(str(filesystem.cat_file(page), errors="replace"))
    links.close()
    entries = {}
    # Joining tidies a path such as a//b or a/./b, and leaves a whole URL as it is.
    heres = _bare(page), _bare(urljoin(page, "."))
    for link in links.found:
        try:
            url = urldefrag(urljoin(page, f"./{link}" if _NAME_WITH_COLON.match(link) else link)).url
        except ValueError:  # a link to a malformed host, which is not this one
            continue
        inside = next((_bare(url).removeprefix(here) for here in heres if _bare(url).startswith(here)), "")
        if path := inside.partition("?")[0]:
            if path.endswith("/") or link in links.shown_as_folders:
                name, kind = page + path.rstrip("/"), "directory"  # a query only says how to show its page
            else:
                name, kind = page + inside, "file" if "?" in inside or _ENDING.search(path) else "other"
            if kind == "directory" or name not in entries:
                entries[name] = {"name": name, "type": kind}
    return list(entries.values())


def _bare(url: str) -> str:
    """Without the scheme and the user, which a page's own links may not repeat."""
    return re.sub(r"^https?://([^/]*@)?", "", url)
