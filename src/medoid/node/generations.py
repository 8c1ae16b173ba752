"""Refusing the calls of a catalog whose generation is outdated."""

import asyncio
import contextlib
import hashlib
import logging
from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from medoid.errors import Unavailable
from medoid.net.loops import in_background
from medoid.net.peers import CALLER
from medoid.net.security import Security
from medoid.net.server import PING, check_secret, serve
from medoid.protocol.generations import (
    GENERATIONS,
    GIVEN_UP,
    Generation,
    Generations,
    Succession,
    from_successions,
    highest,
)
from medoid.protocol.nodes import DISK, WHO
from medoid.protocol.release import WHICH_RELEASE
from medoid.storage.private import write_private

log = logging.getLogger(__name__)
T = TypeVar("T")

_OPEN_TO_ALL = tuple(rpc.path for rpc in (PING, WHO, DISK, WHICH_RELEASE, GENERATIONS))


class Fence:
    def __init__(self, name: str, folder: Path, security: Security, coordinators: Sequence[str]) -> None:
        self._name = name
        self._file = folder / "generations.json"
        # The disk may have come from another cluster. It is the same one if either of these has stayed.
        signs = security.header, ",".join(sorted(url.rpartition("//")[2] for url in coordinators))
        self._cluster = [hashlib.sha256(sign.encode()).hexdigest()[:16] for sign in signs]
        self._stored = _load(self._file, dict[str, Generations])
        earlier = _load(folder / "successions.json", dict[str, list[Succession]])
        self._known = highest(
            *(self._stored.get(sign, {}) for sign in self._cluster),
            from_successions([each for sign in self._cluster for each in earlier.get(sign, ())]),
        )
        self._saving: asyncio.Task[None] | None = None

    def guard(self, app: web.Application) -> None:
        serve(app, GENERATIONS, self._exchange)
        app.middlewares.append(self._admit)

    @web.middleware
    async def _admit(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if (
            self._refuses(request.headers.get(CALLER))
            and request.path.startswith(f"/{self._name}/")  # a call for another node must get no reply
            and not request.path.endswith(_OPEN_TO_ALL)
        ):
            check_secret(request)
            raise Unavailable(GIVEN_UP)
        return await handler(request)

    def _refuses(self, caller: str | None) -> bool:
        if caller is None:  # release 0.3.0, which cannot have taken any
            return any(each.number for each in self._known.values())
        catalog, founding, number, *_ = *caller.split(" "), "", ""
        known = self._known.get(catalog, Generation())
        return known.outdates(founding, int(number[:20]) if number.isdecimal() else 0)

    async def _exchange(self, told: Generations, _: object = None) -> Generations:
        self._known = highest(self._known, told)
        if self._known and self._stored != dict.fromkeys(self._cluster, self._known):
            if self._saving is None or self._saving.done():
                self._saving = in_background(self._save())
            await asyncio.shield(self._saving)
        return self._known

    async def _save(self) -> None:
        with contextlib.suppress(OSError):  # they hold while it runs, and the next exchange tries again
            while (content := dict.fromkeys(self._cluster, self._known)) != self._stored:
                await asyncio.to_thread(write_private, self._file, msgspec.json.encode(content))
                self._stored = content


def _load(file: Path, kind: type[dict[str, T]]) -> dict[str, T]:
    try:
        return msgspec.json.decode(file.read_bytes(), type=kind)
    except FileNotFoundError:
        pass
    except (OSError, ValueError) as error:
        log.warning("%s cannot be read, so the coordinators must tell it again: %s", file, error)
    return {}
