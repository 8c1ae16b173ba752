"""Locations: where the nodes may read, or write, for a team.

POST /v1/locations         Allow -> list[LocationInfo]
GET  /v1/locations         ?Whose -> list[LocationInfo]; an admin gets every team's
POST /v1/locations/revoke  Revoke -> list[LocationInfo]
"""

import os
import posixpath
import re
from collections.abc import Container
from typing import Annotated
from urllib.parse import quote, unquote

import msgspec

from medoid.api.operations import Team
from medoid.errors import BadRequest, Forbidden, without_credentials

LOCAL = "file://"
# On other protocols, such as sftp, a link could lead anywhere unseen.
SCHEMES = "file", "http", "https", "s3", "s3a", "gs", "gcs", "abfs", "az", "oss", "hf"
_SYNONYMS = ("s3", "s3a"), ("gs", "gcs"), ("abfs", "az")
_DEFAULT_PORTS = {"http": ":80", "https": ":443"}
_URL = re.compile(r"([A-Za-z0-9]+)://([-\w.]*(?::[0-9]+)?|\[[0-9A-Fa-f:]+\](?::[0-9]+)?)(/.*)?", re.ASCII)
# Some servers take a backslash for a slash, or drop what follows a semicolon.
_LEADS_UP = re.compile(r"[/\\]\s*\.\.\s*([/\\;?#]|$)|[\x00-\x1f]|::|://")
_Urls = Annotated[
    list[Annotated[str, msgspec.Meta(max_length=1024)]], msgspec.Meta(min_length=1, max_length=10_000)
]


class Revoke(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    urls: _Urls
    team: Team


class Allow(Revoke, frozen=True, kw_only=True):
    write: bool = False


class Whose(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    own: bool = False
    """Only those of the caller's team, even for an admin."""


class LocationInfo(msgspec.Struct, frozen=True, kw_only=True):
    url: str
    """It ends in a slash, and stands for all that lies under it. It can be given back as it is."""
    team: str
    write: bool


def decoded(path: str) -> str:
    """A user's `file://` URL with escapes becomes a plain path, so nothing is ever decoded twice."""
    url = re.fullmatch(r"file://(localhost)?(/.*)", path)
    return unquote(url[2]) if url and (url[1] or "%" in path) else path


def local_path(path: str | os.PathLike[str]) -> str:
    """What a user's path or `file://` URL names on this machine."""
    return os.path.expanduser(decoded(os.fspath(path)).removeprefix(LOCAL))


def plain_url(path: str) -> str | None:
    """The one spelling of a URL or an absolute path, without a query. None if it may lead elsewhere."""
    if not (match := _URL.fullmatch(LOCAL + path if path.startswith("/") else path)):
        return None
    scheme, host, rest = match[1].lower(), match[2], match[3] or "/"
    if scheme not in SCHEMES or (scheme == "file") == bool(host):
        return None
    spellings = [rest]
    if scheme in _DEFAULT_PORTS:
        host, rest = host.lower().removesuffix(_DEFAULT_PORTS[scheme]), re.sub("[?#].*", "", rest)
        spellings = [rest := unquote(rest), unquote(rest), unquote(unquote(rest))]  # proxies decode too
    return None if any(map(_LEADS_UP.search, spellings)) else f"{scheme}://{host}{rest}"


def folder_url(path: str) -> str:
    """Likewise without spare slashes. Empty if it has no such spelling."""
    scheme, _, rest = (plain_url(path) or "").partition("://")
    return scheme and f"{scheme}://{posixpath.normpath(rest)}"


def with_synonyms(url: str) -> list[str]:
    """A plain URL under each name of its protocol."""
    scheme, _, rest = url.partition("://")
    return [f"{each}://{rest}" for names in _SYNONYMS if scheme in names for each in names] or [url]


def origin_of(url: str) -> str:
    """The scheme and host of a plain URL."""
    return "/".join(url.split("/")[:3])


def location_url(given: str) -> str:
    if without_credentials(given) != given:
        raise BadRequest(f"{given} has a user or a query, but the nodes use their own credentials")
    if (url := plain_url(decoded(given))) is None:
        raise BadRequest(
            f"{given!r} cannot be a location: give a URL without '..' or '::', such as file:///shared/folder "
            f"or s3://bucket/prefix. The protocols are {', '.join(SCHEMES)}"
        )
    return url if url.endswith("/") else url + "/"


def escaped(url: str) -> str:
    """The spelling of a plain URL that `unescaped` and `location_url` take for it again."""
    if not url.startswith((LOCAL, "http")):
        return url
    return re.sub("[%?#]", lambda sign: quote(sign[0]), url)


def unescaped(url: str) -> str:
    return plain_url(decoded(url)) or url


def is_inside(path: str, locations: Container[str]) -> bool:
    """By whole names, so `data-old` is not inside `data`."""
    url = f"{plain_url(path) or ''}/"
    return any(url[: slash.end()] in locations for slash in re.finditer("/", url))


def not_allowed(path: str, verb: str = "read") -> Forbidden:
    return Forbidden(f"{path} is in no location that the nodes may {verb} for this team")
