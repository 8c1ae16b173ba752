"""What a web server's pages list. fsspec drops links such as `http_logs.csv`, and cuts others."""

import re
from collections.abc import Callable
from html.parser import HTMLParser
from typing import Any
from urllib.parse import unquote, urldefrag, urljoin

from medoid.errors import BadRequest

ENDING = re.compile(r"\.[0-9]?[A-Za-z][A-Za-z0-9]*$")
# Only a link that is not made of pieces.
_IN_SCRIPT = re.compile(r"""<a\s[^>]*?href=(\\?["'])([-\w@:%.~/=][-+\w@:%.~/=?&;]*)\1""")
_NAME_WITH_COLON = re.compile(r"(?i)(?!(mailto|javascript|tel|data):)[a-z][-+.a-z0-9]*:(?!/)")
_NUMBERED_PAGE = re.compile(r"(index\.\w+)?\?.*[0-9].*|(index|page|list)[-_/]?[0-9]+(\.html?|/)")
_ONWARD = re.compile(r"(?i)[^\w/]*((load |show )?(next|more|older)( \w+)?|[>›»→])[^\w/]*")  # noqa: RUF001
_MAY_LEAD_ON = re.compile(r"(?i)\b(next|more|older|last|continue|page)\b")  # tried, but it may be dead


class Page(HTMLParser):
    """`links` has the text of each. One that is marked as the next page's has the text "next"."""

    def __init__(self, reply: Any) -> None:
        super().__init__()
        marked = re.findall(r"""<([^>]*)>[^<]*rel=["']?next""", reply.headers.get("Link", ""))
        self.links: list[tuple[str, str]] = [(link, "next") for link in marked]
        self._open: str | None = None
        self.may_go_on = bool(re.search("html|text/plain", reply.headers.get("Content-Type", "html")))
        if self.may_go_on:
            self.feed(str(reply.read(decode_content=True), errors="replace"))
            self.close()

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        self.may_go_on |= tag == "a"  # a page may quote another whole one above its links
        given = {name: (value or "").strip() for name, value in attrs}
        marks = " ".join(given.get(name, "") for name in ("rel", "class", "title", "aria-label"))
        is_next = bool(re.search(r"(?i)\bnext\b", marks))
        is_button = tag in ("button", "input") and "disabled" not in given
        if tag == "a" or is_button or (tag == "link" and is_next):
            self.links.append((link := given.get("href", ""), "next" if is_next else given.get("value", "")))
            self._open = None if tag in ("link", "input") else link
        elif tag == "img":
            self.handle_data(given.get("alt", ""))

    def handle_endtag(self, tag: str) -> None:
        if tag in ("a", "button"):
            self._open = None
        elif tag in ("body", "html"):
            self.may_go_on = False

    def handle_data(self, data: str) -> None:
        if self._open is not None:
            self.links.append((self._open, data.strip()))
        self.links += [(url, "") for url in re.findall(r"https?://[-\w@:%+.~#?&/=]+", data)]
        self.links += [(link.replace("&amp;", "&"), "") for _, link in _IN_SCRIPT.findall(data)]


def entries_at(folder: str, page_at: Callable[[str], Page]) -> list[dict[str, Any]]:
    """The links to somewhere under a folder, in the form of `ls`. An "other" may be a folder.

    Further pages are its own URL with any query, numbered ones, and whatever a link such as "next" leads to.
    """
    top, kinds, seen = f"{folder.rstrip('/')}/", dict[str, str](), set[object]()
    pages, needed, has_control = [top], {top}, False
    # Joining tidies a path such as a//b or a/./b, and leaves a whole URL as it is.
    heres = _bare(top), _bare(urljoin(top, "."))
    for page in pages:
        try:
            links = page_at(page).links
        except (FileNotFoundError, PermissionError):
            if page in needed:
                raise
            continue  # such as ?upload
        names, further = [], []
        for link, text in links:
            try:
                url = urldefrag(urljoin(page, f"./{link}" if _NAME_WITH_COLON.match(link) else link)).url
            except ValueError:  # a link to a malformed host, which is not this one
                continue
            bare = _bare(url).replace(f"{heres[0][:-1]}?", f"{heres[0]}?")
            inside = next((bare.removeprefix(here) for here in heres if bare.startswith(here)), "")
            path = inside.partition("?")[0]
            has_control |= bool(_ONWARD.fullmatch(text) and re.fullmatch("#?|javascript:.*", link))
            is_onward = (_ONWARD.fullmatch(text) or text.isdigit()) and unquote(path).rstrip("/") != text
            is_onward = is_onward or bool(_NUMBERED_PAGE.fullmatch(inside))
            is_tried = is_onward or (_MAY_LEAD_ON.search(text) and unquote(path).rstrip("/") != text)
            if inside.startswith("?") or (is_tried and bare.split("/")[0] == heres[0].split("/")[0]):
                further.append(top + inside if inside else url)
                needed.update(further[-1:] if is_onward else ())
            if not path:
                continue
            if path.endswith("/") or re.fullmatch("[^/]+/", text):
                names.append(top + path.rstrip("/"))  # a query only says how to show its page
                kinds[names[-1]] = "directory"
            else:
                names.append(top + inside)
                kinds.setdefault(names[-1], "file" if "?" in inside or ENDING.search(path) else "other")
        if tuple(names) not in seen:  # so that pages without end, or in every order, come to one
            seen.add(tuple(names))
            pages += [url for url in dict.fromkeys(further) if url not in pages]
    if has_control and len(needed) == 1:
        raise BadRequest("its listing goes on behind a button, which cannot be followed; name each URL")
    return [{"name": name, "type": kind} for name, kind in kinds.items()]


def _bare(url: str) -> str:
    """Without the scheme and the user, which a page's own links may not repeat."""
    return re.sub(r"^https?://([^/]*@)?", "", url)
