"""The process in which a node reads users' files, as a thread of the node. It cannot crash or grow."""

import asyncio
import pickle

from medoid.errors import Error
from medoid.node.transfers import readers
from medoid.node.transfers.reading_process import Ended
from medoid.node.transfers.worker import in_background


def install(patches):
    patches.value(readers, "ReadingProcess", _Reading)


class _Reading:
    is_running, is_paused = True, False

    def size(self):
        return 0

    def kill(self):
        self.is_running = False

    async def has_crashed(self):
        return False

    async def call(self, work, answer=None):
        def ask(question):
            return _sent(asyncio.run_coroutine_threadsafe(answer(_sent(question)), loop).result())

        def run():
            try:
                return _sent(_sent(work)(ask))
            except Error as error:
                raise _sent(error) from None
            except Exception as error:
                raise RuntimeError(repr(error)) from error

        if not self.is_running:
            raise Ended
        loop = asyncio.get_running_loop()
        return await in_background(run)


def _sent(message):
    """What the other process would get."""
    buffers = []
    head = pickle.dumps(message, protocol=5, buffer_callback=buffers.append)
    return pickle.loads(head, buffers=[memoryview(bytearray(each.raw())) for each in buffers])
