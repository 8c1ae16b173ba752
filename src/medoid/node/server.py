"""The node process: its parts, wired together."""

import asyncio
import secrets
import socket
import sys
from functools import partial

from aiohttp import web

from medoid.net.loops import every, running
from medoid.net.peers import Peers
from medoid.net.server import make_app, run_until_signalled, serve, serve_line, serve_probes
from medoid.node.box.board import Board
from medoid.node.config import NodeConfig
from medoid.node.crew import Crew
from medoid.node.fetched import Fetched
from medoid.node.files import Files
from medoid.node.generations import Fence
from medoid.node.joining import disk_id, stay_a_compute_node, stay_joined
from medoid.node.memos import Notebook
from medoid.node.naming import naming
from medoid.node.storing import save, store
from medoid.node.tasks.desk import Desk
from medoid.node.tasks.runner import Runner
from medoid.node.transfers.routes import add_transfer_routes
from medoid.node.vitals import Meter
from medoid.protocol.annotations import NAMING
from medoid.protocol.compute import EVICT
from medoid.protocol.dispatch import Dispatcher
from medoid.protocol.nodes import DISK, WHO
from medoid.protocol.release import WHICH_RELEASE, tell_release
from medoid.protocol.storing import SAVE, STORE
from medoid.protocol.tasks import LINE
from medoid.protocol.vitals import VITALS

_KEEP_CONNECTIONS = 300.0  # seconds; the handshakes of a shuffle cost more than its calls


async def run_node(config: NodeConfig, listener: socket.socket) -> None:
    sys.setswitchinterval(0.001)  # after each system call the event loop must win the GIL back from a task
    process = secrets.token_hex(8)

    async def who(_: None, __: memoryview) -> str:
        return process

    async with Peers(config.security, _KEEP_CONNECTIONS) as peers:
        app = make_app(config.security, config.name)
        serve_probes(app, (joined := asyncio.Event()).is_set)
        serve(app, WHO, who)
        serve(app, WHICH_RELEASE, tell_release)
        board = Board(config.box_dir, config.cores, config.memory)
        files = Files(config, peers, board, lambda: runner.spills.size + notebook.size)
        notebook: Notebook = Notebook(config, files.shelf)
        runner: Runner = Runner(config, peers, files, board, notebook)
        app.on_response_prepare.append(board.notice)
        serve(app, VITALS, Meter(board, config.data_dir if config.cache is None else None).read)
        crew = Crew(config.url, peers, files.inventory)
        crew.add_routes(app)
        runner.add_routes(app)
        serve(app, STORE, partial(store, files.shelf, runner.outputs))
        serve(app, SAVE, partial(save, files.shelf, runner.outputs))
        neighbours = Dispatcher(peers)
        serve_line(app, LINE, lambda line: Desk(config.url, runner, neighbours).serve(line))
        if config.cache is None:
            _serve_files(app, config, files, board)
            notebook.add_routes(app)
            own = [
                files.background(),
                notebook.run(),
                stay_joined(config, peers, process, crew.unasked_for, joined),
            ]
        else:
            files.shelf.cache = fetched = Fetched(peers, config.cache)
            serve(app, EVICT, fetched.evict)

            async def drop_rows() -> None:
                runner.release_all()
                await fetched.clear()

            own = [every(60, fetched.expire), stay_a_compute_node(config, peers, process, drop_rows, joined)]
        async with running(board.run(), runner.background(), neighbours.run(), *own):
            await run_until_signalled(app, listener)


def _serve_files(app: web.Application, config: NodeConfig, files: Files, board: Board) -> None:
    async def disk(_: None, __: memoryview) -> str:
        return disk_id(config)

    serve(app, DISK, disk)
    Fence(config.name, config.data_dir, config.security, config.coordinators).guard(app)
    files.add_routes(app)
    serve(app, NAMING, partial(naming, files.shelf))
    add_transfer_routes(app, config, files.shelf, board)
