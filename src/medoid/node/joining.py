"""Telling the cluster that a node is here."""

import asyncio
import contextlib
import itertools
import logging
import os
import random
import secrets
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

from msgspec.structs import replace
from xxhash import xxh3_64_hexdigest

from medoid.errors import Conflict, Error
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.net.peers import Peers
from medoid.node import memo_folder
from medoid.node.config import NodeConfig
from medoid.protocol.compute import FORGOTTEN_AFTER, IS_MEMBER, JOIN_COMPUTE, ComputeInfo
from medoid.protocol.nodes import FORGET_FIRST, FORMER_NAME, IS_DISPLACED, JOIN, Join
from medoid.protocol.release import RELEASE
from medoid.storage.private import write_private

log = logging.getLogger(__name__)
T = TypeVar("T")

_ASK_AGAIN = 2.0  # seconds
_CHECK_EVERY = 10.0
_DOUBT_FOR = FORGOTTEN_AFTER - 3 * _CHECK_EVERY
_SLOW = 1.0
_SKIPPED = 30  # checks in a row, while surveys show that it is on record. Its rack may not be


async def stay_joined(
    config: NodeConfig, peers: Peers, process: str, unasked_for: Callable[[], float], joined: asyncio.Event
) -> None:
    """It may be removed while it is silent, and another may get its name. Either way it asks again."""
    await _join(config, process)
    joined.set()
    message, allowed = _introduction(config, process), 1.5 * _CHECK_EVERY
    while True:
        for _ in range(_SKIPPED):
            await asyncio.sleep(_CHECK_EVERY * random.uniform(0.5, 1.5))
            if unasked_for() > allowed:
                break
        began = time.monotonic()
        if (is_displaced := await _is_displaced(config, peers, message)) is None:
            allowed = (
                unasked_for() + 1.5 * _CHECK_EVERY
            )  # it may be cut off, and must not miss the end of that
            continue
        if is_displaced:
            await _join(config, process)
            allowed = 1.5 * _CHECK_EVERY
        elif time.monotonic() - began > _SLOW:  # surveys may be late because thousands are asking
            allowed *= 4
        else:
            allowed = 1.5 * _CHECK_EVERY


async def stay_a_compute_node(
    config: NodeConfig,
    peers: Peers,
    process: str,
    drop_rows: Callable[[], Awaitable[None]],
    joined: asyncio.Event,
) -> None:
    """A purge reaches only members, so it drops all rows whenever it may have ceased to be one."""
    fields = {name: getattr(config, name) for name in ("name", "machine", "box", "cores", "memory", "url")}
    own = ComputeInfo(
        **fields, cache=config.cache or 0, process=process, algorithm=ALGORITHM_VERSION, release=RELEASE
    )
    is_member, refusal = False, ""
    while True:
        try:
            async with asyncio.timeout(_DOUBT_FOR):
                if not (is_member and await _ask_any(config, lambda url: peers.call(url, IS_MEMBER, own))):
                    await drop_rows()
                    await _ask_any(config, lambda url: peers.call(url, JOIN_COMPUTE, own))
            is_member = True
            joined.set()
        except (Conflict, TimeoutError) as error:
            await drop_rows()
            is_member = False
            if isinstance(error, Conflict) and str(error) != refusal:
                log.error("%s", refusal := str(error))
        await asyncio.sleep(_CHECK_EVERY * random.uniform(0.5, 1.5) if is_member else _ASK_AGAIN)


async def _is_displaced(config: NodeConfig, peers: Peers, message: Join) -> bool | None:
    for url in _coordinators(config):
        with contextlib.suppress(Error):  # it is away
            return await peers.call(url, IS_DISPLACED, message)
    return None


async def _join(config: NodeConfig, process: str) -> None:
    """Return once the node is recorded with its disk."""
    recorded = await _admitted(config, process)
    while not recorded.disk:
        await asyncio.sleep(_ASK_AGAIN)
        if _introduction(config, process) != recorded:
            recorded = await _admitted(config, process)


async def _admitted(config: NodeConfig, process: str) -> Join:
    """What has been recorded. If it is refused, it waits until that changes."""
    refusal = ""
    while True:
        try:
            async with Peers(config.security) as peers:  # its two calls share one handshake
                await _tell(config, peers, message := _introduction(config, process))
            return message
        except Conflict as error:
            if str(error) != refusal:
                log.error("%s", refusal := str(error))
        await asyncio.sleep(_ASK_AGAIN)


async def await_admission(config: NodeConfig) -> None:
    """For an empty folder, before it listens: at a known address it would be sent files, let in or not."""
    await _admitted(config, "")


async def reserve(first: NodeConfig, label: str, unique: str) -> str:
    """How a new machine's names start: as they did at this address, or with the label if that is free."""
    message = replace(_introduction(first, ""), has_other_name=True)
    async with Peers(first.security) as peers:
        try:
            await _tell(first, peers, message)
        except Conflict:
            return await _ask_any(first, lambda url: peers.call(url, FORMER_NAME, message)) or unique
    return label


def _coordinators(config: NodeConfig) -> list[str]:
    return random.sample(config.coordinators, len(config.coordinators))


def _introduction(config: NodeConfig, process: str) -> Join:
    folder, disk = Path(os.path.realpath(config.data_dir)), disk_id(config)
    return Join(
        name=config.name,
        machine=config.machine,
        rack=config.rack,
        box=config.box,
        cores=config.cores,
        memory=config.memory,
        url=config.url,
        algorithm=ALGORITHM_VERSION,
        release=RELEASE,
        disk=disk,
        mount=next(str(each) for each in (folder, *folder.parents) if os.path.ismount(each)),
        place=_place_of(config, folder),
        folder=str(folder),
        process=process,
        as_of=0,
        has_memos=memo_folder.has_any(config.data_dir),
    )


def _place_of(config: NodeConfig, folder: Path) -> str:
    try:
        place = f"{urlsplit(config.url).hostname} {os.statvfs(folder).f_fsid} {folder}"
    except OSError:
        return ""
    return xxh3_64_hexdigest(os.fsencode(place))


def disk_id(config: NodeConfig) -> str:
    file = config.data_dir / "disk-id"
    try:
        if not file.exists():
            write_private(file, secrets.token_hex(8).encode())
        return file.read_text(errors="replace")
    except OSError:  # a node with a full or failing disk still serves what it can
        return ""


async def _tell(config: NodeConfig, peers: Peers, message: Join) -> None:
    async def tell(url: str) -> None:
        nonlocal message
        while revision := await peers.call(url, JOIN, message):
            if revision == FORGET_FIRST:
                await asyncio.to_thread(memo_folder.delete_all, config.data_dir)
                message = replace(message, has_memos=False)
            else:
                message = replace(message, as_of=revision)

    await _ask_any(config, tell)


async def _ask_any(config: NodeConfig, ask: Callable[[str], Awaitable[T]]) -> T:
    """Any one coordinator."""
    urls, attempt = itertools.cycle(_coordinators(config)), 0
    while True:
        began = time.monotonic()
        try:
            return await ask(next(urls))
        except Conflict:
            raise
        except Error as error:
            log.info("cannot join yet: %s", error)
            # A slow failure may mean that a thousand joining nodes swamp the coordinator: spread out.
            spread = min(2 * attempt * (time.monotonic() - began), 20)
            await asyncio.sleep(min(0.1 * attempt, 2) + random.uniform(0, spread))
            attempt += 1
