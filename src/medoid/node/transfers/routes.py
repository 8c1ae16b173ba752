"""The calls of a transfer that a node answers."""

from aiohttp import web

from medoid.net.server import serve
from medoid.node.box.board import Board
from medoid.node.config import NodeConfig
from medoid.node.shelf import Shelf
from medoid.node.transfers.examining import Examiner
from medoid.node.transfers.exporting import Exporter
from medoid.node.transfers.parts import Parts
from medoid.node.transfers.readers import Readers
from medoid.node.transfers.worker import Worker, in_background
from medoid.protocol import exports
from medoid.protocol.transfers import RESOLVE
from medoid.readers import orders
from medoid.readers.confinement import real_paths


async def _resolve(urls: list[str], _: memoryview) -> list[str]:
    return await in_background(lambda: real_paths(urls))


def add_transfer_routes(app: web.Application, config: NodeConfig, shelf: Shelf, board: Board) -> None:
    serve(app, RESOLVE, _resolve)
    worker = Worker(config, board)
    exporter = Exporter(shelf, worker, str(config.data_dir))
    serve(app, exports.SELECTED, exporter.selected)
    serve(app, exports.HOLDER, exporter.holder)
    serve(app, exports.BEGIN, exporter.begin)
    serve(app, exports.WRITE_PARTS, exporter.write)
    serve(app, exports.PUBLISH, exporter.publish)
    serve(app, exports.DISCARD, exporter.discard)
    serve(app, exports.LANDMARKS, exporter.landmarks)
    serve(app, exports.WITHDRAW, exporter.withdraw)
    readers = Readers(worker, board, config.memory)
    examiner = Examiner(shelf.peers, worker, readers)
    serve(app, orders.EXAMINE, examiner.examine)
    serve(app, orders.ASK, examiner.answer)
    serve(app, orders.READ_PART, Parts(shelf, worker, readers).read)
