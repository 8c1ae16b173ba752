"""The node process: its parts, wired together."""

import asyncio
import contextlib
import itertools
import logging
import random
import secrets
import socket
import sys
import time
from pathlib import Path

import msgspec

from medoid.errors import Error
from medoid.jobs.plan import ALGORITHM_VERSION
from medoid.net.loops import running
from medoid.net.peers import Peers
from medoid.net.server import make_app, run_until_signalled, serve_line
from medoid.node.box.board import Board
from medoid.node.config import NodeConfig
from medoid.node.files import Files
from medoid.node.tasks.desk import Desk
from medoid.node.tasks.runner import Runner
from medoid.protocol.dispatch import Dispatcher
from medoid.protocol.nodes import JOIN, Join
from medoid.protocol.tasks import LINE
from medoid.storage.private import write_private

log = logging.getLogger(__name__)

_KEEP_CONNECTIONS = 300.0  # seconds; the handshakes of a shuffle cost more than its calls


async def run_node(config: NodeConfig, listener: socket.socket) -> None:
    sys.setswitchinterval(0.001)  # after each system call the event loop must win the GIL back from a task
    async with Peers(config.security, _KEEP_CONNECTIONS) as peers:
        app = make_app(config.security)
        board = Board(config.box_dir, config.cores, config.memory)
        files = Files(config, peers, board)
        runner = Runner(config, peers, files, board)
        app.on_response_prepare.append(board.notice)
        files.add_routes(app)
        runner.add_routes(app)
        neighbours = Dispatcher(peers)
        serve_line(app, LINE, lambda line: Desk(config.url, runner, neighbours).serve(line))
        work = board.run(), files.scrub(), runner.background(), neighbours.run(), _join(config, peers)
        async with running(*work):
            await run_until_signalled(app, listener)


def _disk_id(file: Path) -> str:
    with contextlib.suppress(OSError):  # a node with a full disk still serves its files
        if not file.exists():
            write_private(file, secrets.token_hex(8).encode())
        return file.read_text(errors="replace")
    return ""


async def _join(config: NodeConfig, peers: Peers) -> None:
    """Tell any one coordinator that this node is here."""
    join = Join(
        name=config.name,
        machine=config.machine,
        box=config.box,
        cores=config.cores,
        memory=config.memory,
        url=config.url,
        algorithm=ALGORITHM_VERSION,
        disk=_disk_id(config.data_dir / "disk-id"),
        as_of=0,
    )
    shuffled = random.sample(config.coordinators, len(config.coordinators))
    for attempt, url in enumerate(itertools.cycle(shuffled)):
        began = time.monotonic()
        try:
            while revision := await peers.call(url, JOIN, join):
                join = msgspec.structs.replace(join, as_of=revision)
            return
        except Error as error:
            log.info("cannot join yet: %s", error)
            # A slow failure may mean that a thousand joining nodes swamp the coordinator: spread out.
            spread = min(2 * attempt * (time.monotonic() - began), 20)
            await asyncio.sleep(min(0.1 * attempt, 2) + random.uniform(0, spread))
