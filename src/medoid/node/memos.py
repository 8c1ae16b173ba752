"""Memos on a cluster. Each is kept by one holder of its rows, and a task asks them all."""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, TypeVar

from aiohttp import web
from msgspec.structs import replace

from medoid.errors import Error
from medoid.jobs.memos import Memo, Memos, Tops
from medoid.net.loops import all_of, every, in_background
from medoid.net.server import serve
from medoid.net.wire import Bulk, M, R, Rpc, WithBulk
from medoid.node.config import NodeConfig
from medoid.node.memo_folder import MemoFolder, sections_of
from medoid.node.shelf import Shelf
from medoid.protocol import memos as calls
from medoid.protocol.fetching import patience
from medoid.protocol.files import PartitionRef
from medoid.protocol.nodes import is_same_node
from medoid.protocol.tasks import Order
from medoid.storage.container import pack

T = TypeVar("T")

_TIDY_EVERY = 10.0
_LEAST_WAIT = 0.5  # seconds, for another node's memo


class Notebook:
    def __init__(self, config: NodeConfig, shelf: Shelf) -> None:
        self.url = config.url
        self.folder = MemoFolder(config.data_dir, shelf.disk)
        self._peers = shelf.peers
        self._threads = ThreadPoolExecutor(2, "memos")  # so that none waits behind a merge

    @property
    def size(self) -> int:
        return self.folder.size

    def of(self, order: Order, partition: PartitionRef | None) -> Memos | None:
        if not (order.collection and partition):
            return None
        return _OfTask(self, order.collection, partition, asyncio.get_running_loop())

    def add_routes(self, app: web.Application) -> None:
        folder, work = self.folder, self._work

        async def read(wanted: tuple[str, Memo], _: memoryview) -> WithBulk[None]:
            return WithBulk(None, [await work(folder.read, *wanted)])

        serve(app, calls.FIND_MEMOS, lambda wanted, _: work(folder.find, *wanted))
        serve(app, calls.READ_MEMO, read)
        serve(app, calls.KEEP_MEMO, lambda keep, data: work(folder.keep, keep, data))
        serve(app, calls.DROP_MEMO, lambda wanted, _: work(folder.drop, *wanted))
        serve(app, calls.FORGET_MEMOS, lambda order, _: work(folder.forget, order.through))

    async def run(self) -> None:
        async def tidy() -> None:
            if self.folder.may_have_some:
                await self._work(self.folder.tidy)

        await every(_TIDY_EVERY, tidy)

    async def ask(
        self, url: str, rpc: Rpc[M, R], message: M, seconds: float, bulk: Bulk = ()
    ) -> tuple[R, memoryview] | None:
        with contextlib.suppress(Error, TimeoutError):
            if self._peers.is_up(url):
                async with asyncio.timeout(seconds):  # unlike the call's own, this does not mark it as down
                    return await self._peers.fetch(url, rpc, message, bulk)
        return None

    async def _work(self, function: Callable[..., T], *arguments: Any) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._threads, function, *arguments)


@dataclass
class _OfTask:
    """For the task's thread. A memo on this node has no URL."""

    notebook: Notebook
    uid: str
    partition: PartitionRef
    loop: asyncio.AbstractEventLoop
    seconds: float = _LEAST_WAIT

    def find(self, tops: Tops, worth: float) -> list[Memo]:
        self.seconds = _LEAST_WAIT + worth / 2

        async def of_holder(url: str) -> list[Memo]:
            answer = await self.notebook.ask(url, calls.FIND_MEMOS, (self.uid, tops), self.seconds)
            return [replace(memo, url=url) for memo in answer[0]] if answer else []

        answers = self._wait(all_of(map(of_holder, filter(None, self._holders(tops)))))
        return self.notebook.folder.find(self.uid, tops) + [memo for memos in answers for memo in memos]

    def read(self, memo: Memo) -> Sequence[memoryview] | None:
        if not memo.url:
            return sections_of(self.notebook.folder.read(self.uid, memo))
        answer = self._wait(self.notebook.ask(memo.url, calls.READ_MEMO, (self.uid, memo), self.seconds))
        return answer and sections_of(answer[1])

    def keep(self, memo: Memo, sections: Sequence[memoryview], is_wanted: bool, replaced: list[Memo]) -> None:
        keep, data = calls.Keep(self.uid, self.partition.epoch, memo, is_wanted), pack(sections).data
        for url in self._holders(memo.tops):
            if self._has_kept(url, keep, data):
                for old in replaced:
                    if (old.tops, old.label, old.url) != (memo.tops, memo.label, url):
                        self._drop(old)
                return

    def _has_kept(self, url: str, keep: calls.Keep, data: memoryview) -> bool:
        if not url:
            return self.notebook.folder.keep(keep, data)
        answer = self._wait(self.notebook.ask(url, calls.KEEP_MEMO, keep, patience(len(data)), [data]))
        return bool(answer and answer[0])

    def _drop(self, memo: Memo) -> None:
        def start() -> None:
            in_background(self.notebook.ask(memo.url, calls.DROP_MEMO, (self.uid, memo), _TIDY_EVERY))

        if memo.url:
            self.loop.call_soon_threadsafe(start)
        else:
            self.notebook.folder.drop(self.uid, memo)

    def _holders(self, tops: Tops) -> list[str]:
        """Of the largest files of those rows. This node comes first."""
        pieces = (each for each in self.partition.pieces if Memo(tops, "").overlap(each.span.tops))
        largest = (
            max(each.segments, key=lambda f: (not f.is_tail, f.size)) for each in pieces if each.segments
        )
        urls = ("" if is_same_node(url, self.notebook.url) else url for file in largest for url in file.urls)
        return sorted(dict.fromkeys(urls), key=bool)

    def _wait(self, work: Coroutine[Any, Any, T]) -> T:
        return asyncio.run_coroutine_threadsafe(work, self.loop).result()
