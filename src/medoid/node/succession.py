"""Refusing the calls of a catalog that has been replaced."""

import asyncio
import contextlib
import hashlib
import logging
from collections.abc import Sequence
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from medoid.errors import Unavailable
from medoid.net.peers import CALLER
from medoid.net.security import Security
from medoid.net.server import PING, check_secret, serve
from medoid.protocol.nodes import DISK, WHO
from medoid.protocol.succession import GIVEN_UP, SUCCESSIONS, Succession, is_replaced
from medoid.storage.private import write_private

log = logging.getLogger(__name__)

_OPEN_TO_ALL = tuple(rpc.path for rpc in (PING, WHO, DISK, SUCCESSIONS))


class Successions:
    def __init__(
        self, name: str, folder: Path, security: Security, coordinators: Sequence[str], latest_stamp: int
    ) -> None:
        self._name = name
        self._latest_stamp = latest_stamp
        self._file = folder / "successions.json"
        # The disk may have come from another cluster. It is the same one if either of these has stayed.
        signs = security.header, ",".join(sorted(url.rpartition("//")[2] for url in coordinators))
        self._cluster = [hashlib.sha256(sign.encode()).hexdigest()[:16] for sign in signs]
        stored = _load(self._file)
        one, other = (stored.get(key, frozenset()) for key in self._cluster)
        self._known, self._stored = one | other, one & other
        self._saving: asyncio.Task[None] | None = None

    def guard(self, app: web.Application) -> None:
        serve(app, SUCCESSIONS, self._exchange)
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
        if caller is None:
            return self._bars_release_3()
        catalog, _, founding = caller.partition(" ")
        return is_replaced(catalog, founding, self._known)

    def _bars_release_3(self) -> bool:
        """A restore by that release leaves no record. Only the stamps of its files tell of it."""
        former = {heir for each in self._known for heir in each.earlier}
        former.update(each.heir for each in self._known if each.is_restored_again(self._latest_stamp))
        return any(each.is_upgraded and each.heir not in former for each in self._known)

    async def _exchange(self, told: list[Succession], _: memoryview) -> list[Succession]:
        self._known = self._known.union(told)
        if self._known != self._stored:
            if self._saving is None or self._saving.done():
                self._saving = asyncio.create_task(self._save())
            await asyncio.shield(self._saving)
        return list(self._known)

    async def _save(self) -> None:
        with contextlib.suppress(OSError):  # they hold while it runs, and the next exchange tries again
            while (known := self._known) != self._stored:
                await asyncio.to_thread(
                    write_private, self._file, msgspec.json.encode(dict.fromkeys(self._cluster, known))
                )
                self._stored = known


def _load(file: Path) -> dict[str, frozenset[Succession]]:
    try:
        return msgspec.json.decode(file.read_bytes(), type=dict[str, frozenset[Succession]])
    except FileNotFoundError:
        pass
    except (OSError, ValueError) as error:
        log.warning("%s cannot be read, so the coordinators must tell it again: %s", file, error)
    return {}
