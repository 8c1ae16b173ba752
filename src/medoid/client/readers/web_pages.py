"""What a web server's page lists. fsspec drops links such as `http_logs.csv`, and cuts others."""

import re
from html.parser import HTMLParser
from typing import Any
from urllib.parse import urldefrag, urljoin


class _Links(HTMLParser):
    def __init__(self) -> None:
        super().__init__()
        self.found: list[str] = []

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        self.found += [value.strip() for name, value in attrs if (tag, name) == ("a", "href") and value]

    def handle_data(self, data: str) -> None:
        self.found += re.findall(r"https?://[-\w@:%+.~#?&/=]+", data)


def entries_at(filesystem: Any, folder: str) -> list[dict[str, Any]]:
    """The links that lead to somewhere under a folder, in the form of `ls`."""
    page, links = f"{folder.rstrip('/')}/", _Links()
    links.feed(str(filesystem.cat_file(page), errors="replace"))
    links.close()
    entries, here = {}, _bare(page)
    for link in links.found:
        try:
            url = urldefrag(urljoin(page, link)).url
        except ValueError:  # a link to a malformed host, which is not this one
            continue
        if (inside := _bare(url)).startswith(here) and inside.removeprefix(here).partition("?")[0]:
            name = page + inside.removeprefix(here)
            entries[name] = {"name": name, "type": "directory" if name.endswith("/") else "file"}
    return list(entries.values())


def _bare(url: str) -> str:
    """Without the scheme and the user, which a page's own links may not repeat."""
    return re.sub(r"^https?://([^/]*@)?", "", url)
