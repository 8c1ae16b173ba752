"""Runs a task: gathers the inputs, waits for its cores, computes, and keeps the output."""

import asyncio
import contextlib
import logging
import os
import threading
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from weakref import WeakValueDictionary

import msgspec
import psutil
import pyarrow as pa
from aiohttp import web

from medoid.errors import Busy, Error, NotFound, Unavailable
from medoid.jobs import bundles
from medoid.jobs.plan import ALGORITHM_VERSION, run_task
from medoid.jobs.slicing import Members
from medoid.jobs.tasks import Inputs, Once, Outgrown, Pull, by_name
from medoid.kernels.stopping import STOP
from medoid.net.loops import SingleFlight, all_of, every, for_callers
from medoid.net.peers import Peers
from medoid.net.server import serve
from medoid.node.box.board import Board, Need, Turn
from medoid.node.config import NodeConfig
from medoid.node.files import Files
from medoid.node.memos import Notebook
from medoid.node.tasks.borrowing import Borrowed
from medoid.node.tasks.broadcast import Broadcast
from medoid.node.tasks.cache import Cache, Kept
from medoid.node.tasks.columns import attribute_bytes, row_bytes, with_needed_columns
from medoid.node.tasks.encoded import Encoded
from medoid.node.tasks.exchange import Exchange
from medoid.node.tasks.gathered import GatheredShares
from medoid.node.tasks.inbox import Inbox, Watch
from medoid.node.tasks.indexes import Indexes
from medoid.node.tasks.loading import Loader
from medoid.node.tasks.meter import Account, Meter
from medoid.node.tasks.pieces import Pieces, Unpulled
from medoid.node.tasks.sifted import Sifted
from medoid.node.tasks.texts import LongTexts, excess_text
from medoid.protocol import outputs
from medoid.protocol.files import PartitionRef
from medoid.protocol.memory import fits, never_fits
from medoid.protocol.nodes import crew_of
from medoid.protocol.outputs import Shared, Slice
from medoid.protocol.tasks import (
    Bytes,
    Copied,
    Done,
    Lost,
    Order,
    Source,
    Start,
    output_key,
    task_of_key,
)

log = logging.getLogger(__name__)

_SPARE_THREADS_FROM = 0.25
"""Seconds. A box's cores differ by half in speed, so the last tasks of a stage need those that come free."""
_MOST_OUTGROWN = 64
_UNCLAIMED_SECONDS = 30  # for which a task, its inputs or its output wait for a caller to come back


class Runner:
    def __init__(
        self, config: NodeConfig, peers: Peers, files: Files, board: Board, notebook: Notebook | None = None
    ) -> None:
        self._notebook = notebook
        self._config = config
        self._crew = crew_of(config.box, config.machine)
        self._peers = peers
        self._borrowed = partial(Borrowed, files.shelf)
        self._once = WeakValueDictionary[tuple[str, str], Once]()
        self._partitions: dict[str, PartitionRef | None] = {}
        """Where the rows of each task that has begun are now."""
        self._board = board
        self._cache = Cache(board, config.data_dir)
        self._indexes, self._gathered = Indexes(board), GatheredShares(board)
        self._loader = partial(Loader, files.shelf, indexes=self._indexes, gathered=self._gathered)
        self._exchange = Exchange(config.url, peers, self._cache)
        self._broadcast = Broadcast(config.url, peers, files, self._cache)
        self._new_inbox = partial(Inbox, config.url, self._crew, peers, self._exchange)
        self._flights = SingleFlight[Done | Lost]()
        self._meter = Meter()
        self._computing: dict[str, asyncio.Task[int]] = {}
        self._outgrown: dict[str, int] = {}
        """The memory that some kinds of task have turned out to need."""
        self._callers = Counter[str]()
        self._needless: set[str] = set()
        self._inboxes: dict[str, tuple[Inbox, asyncio.TimerHandle]] = {}
        self.release = self._cache.release
        self.release_all = self._cache.clear
        self.spills = self._cache.spills
        self.outputs = self._exchange.of_crew
        self.greet = self._exchange.greet

    def add_routes(self, app: web.Application) -> None:
        serve(app, outputs.PULL, self._exchange.serve_slices)
        serve(app, outputs.PICKED, self._exchange.serve_picked)
        serve(app, outputs.LEND, self._exchange.serve_loan)
        serve(app, outputs.KEEP, self._broadcast.serve_keep)
        serve(app, outputs.PIECE, self._broadcast.serve_piece)
        serve(app, outputs.RELEASE_JOBS, self._cache.serve_release)

    async def background(self) -> None:
        kept = self._cache, self._indexes, self._gathered
        await asyncio.gather(*(every(10, each.expire) for each in kept), self._cache.watch_disk())

    async def run(self, order: Order, start: Start, tell: Callable[[Copied], None]) -> Done | Lost:
        name = self._config.name
        if order.algorithm != ALGORITHM_VERSION:
            raise Unavailable(f"{name} runs algorithm {ALGORITHM_VERSION}, not {order.algorithm}")
        self._check_fits(order, start.task.memory)
        start = with_needed_columns(order, start)
        key = output_key(order.digest, order.stage, start.task.index)
        with self._waiting_for(key):
            outcome = None
            while outcome is None:
                if key in self._computing:
                    await asyncio.wait([self._computing[key]])
                if output := self._cache.get(key, order.job):
                    return _done(output, cached=True)
                if start.spare and self._board.is_full(order.size):
                    raise Busy(f"the box of {name} has no core to spare")
                outcome = await self._shared(key, partial(self._with_room, key, order, start, tell))
        self._cache.get(key, order.job)  # makes the output last
        return outcome

    async def _shared(self, key: str, attempt: Callable[[], Awaitable[Done | Lost]]) -> Done | Lost | None:
        """None if it joined an equal job's attempt that failed. Each has its own hops, holders and files."""
        is_own = False

        def own() -> Awaitable[Done | Lost]:
            nonlocal is_own
            is_own = True
            return attempt()

        try:
            outcome = await self._flights.run(key, own)
        except Error:
            if is_own:
                raise
            return None
        return outcome if is_own or isinstance(outcome, Done) else None

    def move(self, order: Order, index: int, partition: PartitionRef) -> None:
        key = output_key(order.digest, order.stage, index)
        if old := self._partitions.get(key):
            self._partitions[key] = msgspec.structs.replace(
                old, pieces=partition.pieces, joins=partition.joins
            )

    def drop(self, order: Order, index: int) -> None:
        """End a task as soon as nobody waits for it."""
        if (key := output_key(order.digest, order.stage, index)) in self._computing:
            self._needless.add(key)
            self._computing[key].add_done_callback(lambda _: self._needless.discard(key))

    @contextlib.contextmanager
    def _waiting_for(self, key: str) -> Iterator[None]:
        self._callers[key] += 1
        try:
            yield
        finally:
            self._callers[key] -= 1
            if not self._callers[key]:
                del self._callers[key]

    @contextlib.contextmanager
    def _following(self, key: str, start: Start) -> Iterator[None]:
        self._partitions[key] = start.partition
        try:
            yield
        finally:
            self._partitions.pop(key, None)

    def _check_fits(self, order: Order, memory: int) -> None:
        if not fits(memory, self._config.memory):
            raise never_fits(order.stage, memory, self._config.memory)

    async def _with_room(
        self, key: str, order: Order, start: Start, tell: Callable[[Copied], None]
    ) -> Done | Lost:
        planned = start.task.memory
        # Partitions are alike, so only the first of a stage need find out.
        kind = key if start.task.partition is None else f"{order.digest}/{order.stage}"
        with self._meter.account() as account, self._following(key, start):
            while True:
                if (memory := self._outgrown.get(kind, 0)) > start.task.first_memory:
                    task = msgspec.structs.replace(start.task, memory=max(memory, planned), narrow_memory=0)
                    start = msgspec.structs.replace(start, task=task)
                try:
                    return await self._attempt(key, order, start, tell, account, planned)
                except Outgrown as needs:
                    # Waiting for more while holding some could deadlock a box, so the task starts over.
                    self._check_fits(order, needs.memory)
                    self._outgrown[kind] = max(self._outgrown.pop(kind, 0), needs.memory)
                    if len(self._outgrown) > _MOST_OUTGROWN:
                        del self._outgrown[next(iter(self._outgrown))]

    async def _attempt(
        self,
        key: str,
        order: Order,
        start: Start,
        tell: Callable[[Copied], None],
        account: Account,
        planned: int,
    ) -> Done | Lost:
        task, began, rows = start.task, time.monotonic(), order.unpack_job().rows
        borrowed = self._borrowed(rows, lambda: self._partitions.get(key, start.partition))
        if order.stage == "root":  # all other machines wait for it
            log.info("%s root task starts", "a spare" if start.spare else "the", extra={"job": order.job})
        once = self._once.setdefault((order.digest, order.stage), Once())
        attachments = await all_of(self._attachment(order, name) for name in task.attachments)
        texts, loop = LongTexts(planned, self._config.memory), asyncio.get_running_loop()

        async def room_for(what: str, excess: int) -> None:
            texts.note(what, excess)
            if (needed := texts.memory()) > task.first_memory and not await self._board.grow(turn, needed):
                raise Outgrown(texts.memory(to_spare=True))

        def make_room(what: str, excess: int) -> None:
            if excess:
                asyncio.run_coroutine_threadsafe(room_for(what, excess), loop).result()

        def watching(what: str) -> Watch:
            return lambda tables: room_for(what, excess_text(tables))

        slices, crews, shared, later = [], dict[Slice, int](), {}, {}
        for pull, source in zip(task.pulls, map(Source.unpacked, start.sources), strict=True):
            slices.append(slices_of(order, pull, source))
            if pull.in_pieces:
                new_inbox = partial(self._new_inbox, start.threads)
                later[pull] = Pieces(order.job, slices[-1], source.crews, new_inbox, watching("piece"))
                continue
            if not source.shared:
                crews.update(zip(slices[-1], source.crews, strict=True))
                continue
            (whole,) = slices[-1]
            wanted = Shared(
                job=order.job,
                key=whole.key,
                holder=whole.holder,
                encoded=source.encoded,
                origin=source.origin,
            )
            try:
                shared[whole], keeper = await self._broadcast.obtain(wanted, order.keeper, order.relays)
            except (Unavailable, NotFound):
                return Lost([(pull.stage, pull.tasks[0], whole.holder)])
            if keeper == self._config.url:
                tell(Copied((pull.stage, pull.tasks[0], keeper)))

        pulling = time.monotonic() - began
        threads = self._board.threads_for(task.first_memory, order.size, start.threads)
        if task.seconds >= _SPARE_THREADS_FROM:
            threads = min(2 * threads, self._config.cores)
        own_memory = task.first_memory
        if start.partition and len(start.partition.pieces) == 1 and not start.partition.joins:
            own_memory -= bundles.spared_memory(order.unpack_job(), task, threads)
        async with contextlib.AsyncExitStack() as stack:
            # Pulling takes memory but no core.
            memory = own_memory + bundles.extra_memory(order.unpack_job(), task)
            memory += attribute_bytes(start.partition) // (len(rows) if task.borrows else 1)
            age = order.age + pulling
            need = Need(memory, 0 if crews else threads, order.team, order.size, age, True, order.share)
            turn = await stack.enter_async_context(self._board.turn(need))
            await room_for("relayed", excess_text(shared.values()))
            if crews:
                pulling -= time.monotonic()
                try:
                    inbox = await self._pulled(key, order.job, crews, start.threads, watching("pulled"))
                except Unpulled as lacking:
                    return _lost(lacking.slices)
                shared |= {each: inbox[each] for each in crews}
                pulling += time.monotonic()
                await turn.take_cores(threads)
            started = time.monotonic()
            if started - began - pulling > _SPARE_THREADS_FROM:
                threads = max(threads, self._board.threads_for_a_latecomer(order.size))
            self._meter.computes(account, threads)
            pulled = [
                later[pull] if pull.in_pieces else [shared[each] for each in of_pull]
                for pull, of_pull in zip(task.pulls, slices, strict=True)
            ]
            pairs = zip(task.attachments, attachments, strict=True)
            named = {name: table for name, table in pairs if table is not None}

            def grow(memory: int) -> bool:
                return asyncio.run_coroutine_threadsafe(self._board.grow(turn, memory), loop).result()

            inputs = Inputs(
                None,
                by_name(task.pulls, pulled),
                named,
                threads,
                own_memory,
                grow,
                once,
                hold=lambda what, tables: make_room(what, excess_text(tables)),
                shares=borrowed if task.borrows else None,
                memos=self._notebook.of(order, start.partition) if self._notebook else None,
            )

            def niceness() -> int:
                # A task may take far longer than its plan said, as a search for hubs does.
                cpu_seconds = self._meter.seconds(account)
                size = max(order.size, cpu_seconds / start.threads)
                return self._board.niceness(turn, size, time.monotonic() - started, cpu_seconds)

            # From here on the task keeps its memory until its thread ends, even if its caller leaves.
            work = for_callers(
                self._compute(key, order, start, inputs, make_room, niceness, account, turn, stack.pop_all())
            )
            self._computing[key] = work
            work.add_done_callback(lambda _: self._computing.pop(key, None))
        try:
            peak = await _unless_abandoned(work, turn)
        except Unpulled as lacking_piece:
            return _lost(lacking_piece.slices)
        if not (output := self._cache.get(key, order.job, _UNCLAIMED_SECONDS)):
            raise Unavailable("the task's job has ended")
        return _done(
            output,
            peak_memory=peak,
            bytes_moved=sum(table.nbytes for table in (*shared.values(), *later.values(), borrowed)),
            pull=pulling,
            wait=started - began - pulling,
            run=time.monotonic() - started,
        )

    async def _attachment(self, order: Order, name: str) -> pa.Table | None:
        if name == "frame" and name not in order.files:  # the job is tried without it
            return None
        file = order.files[name]
        wanted = Shared(job=order.job, key=f"file/{file.digest}", file=file)
        try:
            return (await self._broadcast.obtain(wanted, order.keeper, order.relays))[0]
        except NotFound as error:  # its copies have moved; the driver will look them up again
            raise Unavailable(str(error)) from None

    async def _pulled(self, key: str, job: str, crews: dict[Slice, int], cores: int, watch: Watch) -> Inbox:
        """Raises Unpulled, and then keeps what did come for the task's next attempt here."""
        inbox = self._take_inbox(key) if key in self._inboxes else self._new_inbox(cores)
        try:
            lacking = await inbox.fill(job, crews, watch)
        except BaseException:
            inbox.close()
            raise
        if lacking:
            loop = asyncio.get_running_loop()
            self._inboxes[key] = (
                inbox,
                loop.call_later(_UNCLAIMED_SECONDS, lambda: self._take_inbox(key).close()),
            )
            raise Unpulled(lacking)
        inbox.close()
        return inbox

    def _take_inbox(self, key: str) -> Inbox:
        inbox, expiry = self._inboxes.pop(key)
        expiry.cancel()
        return inbox

    async def _compute(
        self,
        key: str,
        order: Order,
        start: Start,
        inputs: Inputs,
        make_room: Callable[[str, int], None],
        niceness: Callable[[], int],
        account: Account,
        turn: Turn,
        held: contextlib.AsyncExitStack,
    ) -> int:
        job, partition = order.unpack_job(), self._partitions.get(key, start.partition)

        wanted_at = time.monotonic()

        def is_wanted() -> bool:
            nonlocal wanted_at
            if key in self._callers:
                wanted_at = time.monotonic()
                return True
            return key not in self._needless and time.monotonic() - wanted_at < _UNCLAIMED_SECONDS

        async def compute(read: bundles.Read | None) -> tuple[Kept, int, Sifted | None]:
            sifted = Sifted(self._cache, order.digest, job.rows, read) if read else None
            reads = sifted, row_bytes(partition), loader.stream if loader else None
            made = bundles.outputs(partial(run_task, job), job, order.stage, start.task, inputs, *reads)
            # A copy: the table may point into a share's file, which is checked only while the task runs,
            # or keep alive inputs that are far larger than itself.
            copy = partial(self._cache.copy_all, made)
            return *await _in_thread(copy, niceness, is_wanted), sifted

        async with held:
            loader = None
            if partition and not start.task.borrows:
                loader = self._loader(partition, job.rows, turn.lending_cores, partial(make_room, "share"))
            output, peak, sifted = await (loader.run(compute) if loader else compute(None))
            output.cpu_seconds = self._meter.seconds(account)
            # Only a caller that is still there makes the output last: the job may have ended meanwhile.
            for name, table in {key: output, **(sifted.new if sifted else {})}.items():
                self._cache.put(name, table, order.job, _UNCLAIMED_SECONDS)
        return peak


def slices_of(order: Order, pull: Pull, source: Source) -> list[Slice]:
    first, stop = pull.tasks

    def one(holder: str, bundle: tuple[int, int]) -> Slice:
        index, count = bundle
        key, members = output_key(order.digest, pull.stage, index), None
        if pull.regrouped:
            members = Members(*pull.regrouped, is_regrouped=True)
        elif count > 1 or pull.labelled:
            members = Members(
                max(first - index, 0), min(stop - index, count), index if pull.labelled else None
            )
        return Slice(key, holder, pull.buckets, members)

    return list(map(one, source.holders, source.bundles or ((index, 1) for index in range(first, stop))))


def _lost(lacking: list[Slice]) -> Lost:
    return Lost([(*task_of_key(each.key), each.holder) for each in lacking])


def _done(output: Kept, **figures: float) -> Done:
    encoded = Bytes(len(output.data), output.digest) if isinstance(output, Encoded) else None
    figures |= {"size": output.size, "cpu_seconds": output.cpu_seconds}
    return Done(report=output.report, encoded=encoded, **figures)  # type: ignore[arg-type]


async def _unless_abandoned(work: asyncio.Task[int], turn: Turn) -> int:
    """A task that lost a race must not keep the next stage from its cores."""
    try:
        return await asyncio.shield(work)
    except asyncio.CancelledError:
        turn.give_up_cores()
        raise


async def _in_thread(
    work: Callable[[], Kept], niceness: Callable[[], int], is_wanted: Callable[[], bool] = lambda: True
) -> tuple[Kept, int]:
    """The work's result, and the most memory that this process was seen to hold meanwhile."""

    def renice(before: int) -> int:
        if (now := niceness()) > before:
            os.setpriority(os.PRIO_PROCESS, thread, min(19, os.nice(0) + now))
        return max(now, before)

    # A thread of its own: niceness cannot be taken back, and an idle node should have no threads.
    stop = threading.Event()
    pool, peak = ThreadPoolExecutor(1, initializer=STOP.set, initargs=(stop,)), 0
    try:
        thread = await asyncio.wrap_future(pool.submit(threading.get_native_id))
        nice = renice(0)
        result = for_callers(asyncio.wrap_future(pool.submit(work)))
        while not result.done():
            await asyncio.wait([result], timeout=0.1)
            with contextlib.suppress(OSError):  # it takes a descriptor, and only the trace needs it
                peak = max(peak, psutil.Process().memory_info().rss)
            nice = renice(nice)
            if not is_wanted():
                stop.set()
    finally:
        pool.shutdown(wait=False)
    return result.result(), peak
