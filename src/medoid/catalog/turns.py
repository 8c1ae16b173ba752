"""A lock that is held across calls to etcd."""

import asyncio

from medoid.catalog.etcd import Unreachable


class Turns:
    """When its holder cannot reach the catalog, all who wait fail with it.

    Otherwise each would try for as long in its turn, and the queue would grow for as long as the fault lasts.
    """

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._failure: Unreachable | None = None

    async def __aenter__(self) -> None:
        earlier = self._failure
        await self._lock.acquire()
        if self._failure is not earlier:
            self._lock.release()
            raise Unreachable(self._failure)

    async def __aexit__(self, _: object, error: BaseException | None, __: object) -> None:
        if isinstance(error, Unreachable):
            self._failure = error
        self._lock.release()
