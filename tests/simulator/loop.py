"""An event loop that waits in simulated time, and whose connections are in memory.

TLS is left out: both ends ask for it, and neither gets it.
"""

import asyncio
import socket
import weakref

import uvloop

from tests.simulator.network import refusal
from tests.simulator.scheduler import Waiters


def install(patches, scheduler, network):
    for module in (asyncio, asyncio.events):
        patches.function(module, "new_event_loop", lambda: Loop(scheduler, network))
    patches.function(uvloop, "run", asyncio.run)


class Loop(asyncio.BaseEventLoop):
    def __init__(self, scheduler, network):
        super().__init__()
        self._scheduler, self._network, self._process = scheduler, network, scheduler.process
        self._selector, self._idle = self, Waiters()
        self._connected = weakref.WeakKeyDictionary()
        self._transports = {}

    def time(self):
        return self._scheduler.now

    def select(self, timeout):
        if timeout == 0:
            self._scheduler.pause_if_others_are_due()
        else:
            self._idle.wait_for(lambda: self._ready, timeout)

    def _process_events(self, _):
        pass

    def _write_to_self(self):
        self._idle.wake()

    def soon(self, callback, *arguments):
        """From outside the loop, which may have been closed."""
        if not self.is_closed():
            self.call_soon_threadsafe(callback, *arguments)

    def close(self):
        for transport in list(self._transports):
            transport.end.close()
        super().close()

    def call_exception_handler(self, context):
        if self._process.is_alive:
            super().call_exception_handler(context)

    def add_signal_handler(self, number, callback, *arguments):
        self._process.signal_handlers[number] = lambda: self.soon(callback, *arguments)

    def add_reader(self, *_):
        """Only the bell of a box is read so, and here each node has a board of its own."""

    async def sock_connect(self, sock, address):
        def answer(end):
            if not connected.cancelled():
                connected.set_result(end)
            elif end:
                end.close()

        connected = self.create_future()
        self._network.connect(address[1], lambda end: self.soon(answer, end))
        if (end := await connected) is None:
            raise refusal()
        self._connected[sock] = end

    async def create_connection(self, protocol_factory, *, sock, **_):
        with sock:
            transport = _Transport(self, self._connected.pop(sock), protocol := protocol_factory())
        return transport, protocol

    async def create_server(self, protocol_factory, host=None, port=0, *, sock=None, **_):
        listener = sock or socket.create_server(("127.0.0.1", port or 0))
        listener.accept_with(lambda end: self.soon(lambda: _Transport(self, end, protocol_factory())))
        return _Server(listener)


class _Server:
    def __init__(self, listener):
        self.sockets, self.close = [listener], listener.close

    async def wait_closed(self):
        pass


class _Transport(asyncio.Transport):
    def __init__(self, loop, end, protocol):
        super().__init__({"sockname": ("127.0.0.1", end.port), "peername": ("127.0.0.1", end.other.port)})
        self._loop, self.end, self._protocol = loop, end, protocol
        self._is_reading, self._is_writing = True, True
        loop._transports[self] = None
        end.changed = lambda: loop.soon(self._look)
        protocol.connection_made(self)
        end.changed()

    def _look(self):
        end = self.end
        while self._is_reading and end.inbox:
            self._protocol.data_received(end.read())
        if end.is_closed:
            return
        if not self._is_writing and not end.is_full:
            self._is_writing = True
            self._protocol.resume_writing()
        if end.has_ended and self._is_reading:
            self._protocol.eof_received()
            self.close()

    def write(self, data):
        if self.end.has_ended and not self._is_reading:
            self._lose(ConnectionResetError("Connection reset by peer"))
        elif data and not self.end.is_closed:
            self.end.send(bytes(data))
            if self._is_writing and self.end.is_full:
                self._is_writing = False
                self._protocol.pause_writing()

    def get_write_buffer_size(self):
        return 0

    def is_reading(self):
        return self._is_reading

    def pause_reading(self):
        self._is_reading = False

    def resume_reading(self):
        if not self._is_reading:
            self._is_reading = True
            self.end.changed()

    def is_closing(self):
        return self not in self._loop._transports

    def close(self):
        self._lose(None)

    abort = close

    def _lose(self, error):
        if not self.is_closing():
            del self._loop._transports[self]
            self.end.close()
            self._loop.soon(self._protocol.connection_lost, error)
