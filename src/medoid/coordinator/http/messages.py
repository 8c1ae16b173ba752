"""A request's query and JSON body as messages. Nothing that the caller wrote is passed over."""

from collections import Counter
from collections.abc import Iterable
from typing import Any, TypeVar

import msgspec
from aiohttp import web

from medoid.api.collections import MAX_DELETE, BeginImport, Delete, Skipped
from medoid.api.jobs import Submit, SubmitRefresh
from medoid.coordinator.http.json_text import check_shape, read_ids
from medoid.errors import BadRequest, TooLarge
from medoid.jobs.request import ID_LISTS

T = TypeVar("T")

_EMPTY_BODIES = (b"", b"{}", b"null")
_LONGEST_EMPTY = 64
MAX_JSON = 16 << 20  # bytes, less long lists of IDs; decoding more would hold up every other request
_MOST_OF_FILES = 128 << 20  # the same, for the names and digests of an import's million files
_LONG_LIST = 256 << 10
_ID_LISTS: dict[type, tuple[str, ...]] = {
    Submit: ("ids", "refresh_ids", *ID_LISTS),
    Delete: ("ids",),
    Skipped: ("ids",),
}


class _Key:
    """Equal only to itself, so that a dict keeps both of two keys that are spelled alike."""

    def __init__(self, name: str) -> None:
        self.name = name


_OBJECT = msgspec.json.Decoder(dict[_Key, msgspec.Raw], dec_hook=lambda _, name: _Key(name))
_ARRAY = msgspec.json.Decoder(list[msgspec.Raw])


def read_query(request: web.Request, kind: Any) -> Any:
    """`kind` is None for a route that takes no parameters."""
    _check_distinct((name for name, _ in request.query.items()), "query parameter")
    if kind is None and request.query:
        raise BadRequest(f"this route takes no query parameter, but got {next(iter(request.query))[:100]!r}")
    return kind and msgspec.convert(dict(request.query), kind, strict=False)


async def refuse_body(request: web.Request) -> None:
    """For a route that takes none."""
    if request.can_read_body:
        short = (request.content_length or _LONGEST_EMPTY) < _LONGEST_EMPTY
        if not short or (await request.read()).strip() not in _EMPTY_BODIES:
            raise BadRequest("this route takes no body; its options, if any, are query parameters")


def read_json(body: bytes | memoryview, kind: type[T]) -> T:
    """A long list of IDs comes as an Arrow column."""
    if kind is msgspec.Raw:  # a backup, which no person wrote
        return msgspec.json.decode(body, type=kind)
    check_shape(body)
    lists: dict[str, memoryview] = {}
    if len(body) > _LONG_LIST and kind in _ID_LISTS:
        body, lists = _without_long_lists(body, _ID_LISTS[kind])
    if len(body) > (most := _MOST_OF_FILES if kind is BeginImport else MAX_JSON):
        raise TooLarge(f"a JSON body may take {most:,} bytes beside its lists of IDs")
    message: Any = msgspec.json.decode(body, type=kind)
    _check_keys(bytes(body).lstrip())
    if kind is Submit and message.refresh and message.refresh_ids is msgspec.UNSET:
        given = {key.name for key, raw in _OBJECT.decode(body).items() if bytes(raw) != b"null"}
        named = tuple(each.name for each in msgspec.structs.fields(Submit) if each.encode_name in given)
        message = SubmitRefresh(**msgspec.structs.asdict(message), named=named)
    if not lists:
        return message
    ids = {name: read_ids(text) for name, text in lists.items()}
    if kind is Delete and len(ids["ids"]) > MAX_DELETE:
        raise BadRequest(f"one request may delete {MAX_DELETE} IDs, and this one has {len(ids['ids'])}")
    return msgspec.structs.replace(message, **ids)


def _without_long_lists(
    body: bytes | memoryview, names: Iterable[str]
) -> tuple[bytes, dict[str, memoryview]]:
    members = _OBJECT.decode(body)
    _check_distinct([key.name for key in members], "JSON key")
    rest, lists = {key.name: raw for key, raw in members.items()}, {}
    for name in names:
        if len(text := memoryview(rest.get(name, b""))) > _LONG_LIST and text[0] == ord("["):
            rest[name], lists[name] = msgspec.Raw(b"[]"), text
    return msgspec.json.encode(rest), lists


def _check_keys(value: bytes) -> None:
    """A decoder keeps only the last of two equal keys. Lists of IDs and vectors are not decoded again."""
    if value.startswith(b"{"):
        members = _OBJECT.decode(value)
        _check_distinct([key.name for key in members], "JSON key")
        inner: Iterable[msgspec.Raw] = members.values()
    else:
        inner = _ARRAY.decode(value) if value.startswith(b"[") else ()
    for raw in map(bytes, inner):
        if b"{" in raw:
            _check_keys(raw)


def _check_distinct(names: Iterable[str], what: str) -> None:
    names = list(names)
    if len(set(names)) < len(names):
        raise BadRequest(f"the {what} {Counter(names).most_common(1)[0][0][:100]!r} is given more than once")
