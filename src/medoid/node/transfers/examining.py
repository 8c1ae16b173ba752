"""Deciding what an import reads. One node runs the client's own code, and all nodes open the files for it."""

import asyncio
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import groupby
from typing import Any, get_type_hints

import msgspec

from medoid.api.transfers import MAX_FILES
from medoid.errors import BadRequest, Conflict, Forbidden, NotFound, TooLarge, encodable
from medoid.net.dealing import Dealer
from medoid.net.loops import all_of
from medoid.net.peers import Peers, patiently
from medoid.node.transfers.readers import Readers
from medoid.node.transfers.worker import Worker
from medoid.pool import Pool
from medoid.protocol.grid import WIDE
from medoid.readers.confinement import Confinement
from medoid.readers.formats import Open, format_of
from medoid.readers.headers import Header, ReaderHeader, ShardHeader, header_of, named
from medoid.readers.orders import ASK, Answer, Ask, Examine, Examined, Input
from medoid.readers.planning import AllKnown, Earlier, plan_import
from medoid.readers.questions import Question
from medoid.readers.reader import Reader
from medoid.rows.columns import listed
from medoid.rows.vector_columns import NoVectors

_THREADS = 64  # they mostly wait for servers, each of which may be slow to answer at first
_MOST_A_CALL = 32
_CALLS_A_PLACE = 2
_AT_ONCE = 256  # calls. Each may need a handshake, and this node must go on answering its pings
_MEMORY = 64 << 20
_TEXT_GROWTH = 8  # a JSON file may be decoded whole
_LONGEST = 3600.0
_TEXT = "CSV", "JSON", "text"
_ERRORS = {kind.__name__: kind for kind in (BadRequest, Conflict, Forbidden, NotFound, NoVectors, TooLarge)}


class Examiner:
    def __init__(self, peers: Peers, worker: Worker, readers: Readers) -> None:
        self._peers, self._worker, self._readers = peers, worker, readers

    async def examine(self, order: Examine, _: memoryview) -> Examined:
        work = partial(_examine, order, self._worker.confined(order.reach))
        ask_all = partial(self._ask_all, order, Dealer(self._peers, lambda: order.helpers))
        with patiently(len(order.helpers) >= WIDE):
            return await self._readers.asking(f"a file of {listed(order.paths, 3)}", work, ask_all)

    async def answer(self, asked: Ask, _: memoryview) -> list[Answer]:
        work = partial(_answer, asked, self._worker.confined(asked.reach))
        async with self._readers.in_turn(asked.reach.team, _MEMORY, named(asked.subjects), work) as answers:
            return answers

    async def _ask_all(self, order: Examine, dealer: Dealer, about: tuple[Any, list[Header]]) -> list[Answer]:
        question, subjects = about

        async def ask(some: list[Header]) -> list[Answer]:
            files = [file for each in some for file in each.files]
            asked = Ask(order.reach.at(file.origin for file in files), question, some)
            call = partial(self._peers.call, rpc=ASK, message=asked, timeout=_LONGEST)
            async with turns:
                return await dealer.run(call, files[0].name, near=files[0].origin)

        helpers, turns = order.helpers, asyncio.Semaphore(_AT_ONCE)
        calls = min(_CALLS_A_PLACE * sum(helpers.values()), max(len(helpers), _AT_ONCE))
        size = min(-(-len(subjects) // calls), _MOST_A_CALL)
        by_host = [list(own) for _, own in groupby(subjects, lambda each: each.files[0].origin)]
        parts = await all_of(ask(own[at : at + size]) for own in by_host for at in range(0, len(own), size))
        return [answer for part in parts for answer in part]


# The rest runs in the reading process.


def _answer(asked: Ask, confined: Callable[[], Confinement], _: object) -> list[Answer]:
    def answer(subject: Header) -> Answer:
        try:
            value = question(subject.on(at))
        except BadRequest as error:
            value = error
        if isinstance(value, BadRequest):
            return Answer(_packed(str(value)), type(value).__name__)
        return Answer(_packed(ReaderHeader.of(value, question) if isinstance(value, Reader) else value))

    at = confined().at
    question: Any = asked.question
    return list(map(answer, asked.subjects))


def _examine(order: Examine, confined: Callable[[], Confinement], ask: Callable[[Any], Any]) -> Examined:
    pool = _Helpers(ask, confinement := confined())
    earlier = Earlier(
        order.into, order.known, order.skip_known, order.plans, order.claimed, order.tables, order.is_upgraded
    )
    try:
        planned = plan_import(order.paths, order.options, order.replace, earlier, pool, confinement)
    except AllKnown as known:
        return Examined(known.files)
    finally:
        pool.shutdown(wait=False, cancel_futures=True)
    for shard in (source := planned.source).files:
        if shard.vectors.is_text:
            raise _left_to_client(shard.name)
    new = Input(
        shards=list(map(ShardHeader.of, source.files, source.first_rows)),
        recipe=source.recipe,
        fingerprint=source.fingerprint,
        made_ids=planned.made_ids,
        stems=source.stems if order.options.id_from_path is not None else {},
        id_columns=source.columns_read.ids,
        left_out_columns=source.columns_read.left_out,
        stamp=source.stamp,
        marks=planned.marks,
        ignored_columns=source.ignored_columns,
        notes=[] if planned.is_idle else list(map(encodable, [source.summary, *source.notes])),
        plan=planned.plan,
        passed=planned.passed,
    )
    return Examined(planned.known_files, new)


class _Helpers(Pool):
    """A pool that deals questions to the nodes, and runs any other function in its own threads."""

    def __init__(self, ask: Callable[[Any], list[Answer]], confinement: Confinement) -> None:
        super().__init__(_THREADS)
        self._ask, self._confinement = ask, confinement

    def map(self, fn: Callable[..., Any], *iterables: Iterable[Any], **options: Any) -> Iterator[Any]:
        if not isinstance(fn, Question):
            return super().map(fn, *iterables, **options)
        subjects: list[Any] = list(*iterables)
        if isinstance(fn, Open):
            _check_suits_nodes(fn, subjects)
        return map(partial(self._unpacked, fn), self._ask((fn, list(map(header_of, subjects)))))

    def _unpacked(self, question: Question, answer: Answer) -> Any:
        is_open, decode = isinstance(question, Open), partial(msgspec.msgpack.decode, answer.value)
        if answer.error:
            error = _ERRORS.get(answer.error, BadRequest)(decode())
            if is_open and not isinstance(error, Forbidden):
                return error
            raise error
        if is_open:
            return decode(type=ReaderHeader).on(self._confinement.at)
        return decode(type=get_type_hints(question.__call__)["return"])


def _check_suits_nodes(how: Open, files: Sequence[Any]) -> None:
    """Text is parsed whole whenever it is opened, and nodes open a file several times."""
    if len(files) > MAX_FILES:
        raise Forbidden(f"the nodes read at most {MAX_FILES:,} files in one import")
    texts = [file for file in files if format_of(file) in _TEXT]
    if texts and how.has_vectors and len(texts) == len(files):
        raise _left_to_client(texts[0].name)
    for file in texts:
        if file.suffix == ".json" and (
            file.compression or _TEXT_GROWTH * file.size > file.filesystem.most_read
        ):
            raise _left_to_client(file.name)


def _left_to_client(name: str) -> Forbidden:
    return Forbidden(f"{name} is text, which only a client reads")


def _packed(value: object) -> msgspec.Raw:
    return msgspec.Raw(msgspec.msgpack.encode(value))
