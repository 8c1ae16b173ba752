"""Blocking sockets, such as the Python client's. One that connects to a simulated port stays in memory."""

import socket
import weakref

import urllib3.connection

from tests.simulator.network import PORTS, refusal
from tests.simulator.scheduler import Waiters

_ends = weakref.WeakKeyDictionary()


def install(patches, network):
    def connect(sock, address):
        if not (isinstance(address, tuple) and address[1] in PORTS):
            return real_connect(sock, address)
        answers, waiters = [], Waiters()
        network.connect(address[1], lambda end: (answers.append(end), waiters.wake()))
        if not waiters.wait_for(lambda: answers, sock.gettimeout()):
            raise TimeoutError("timed out")
        if (end := answers[0]) is None:
            raise refusal()
        sock.__class__, _ends[sock], end.changed = _InMemory, (end, waiters), waiters.wake

    def connect_ex(sock, address):
        try:
            sock.connect(address)
        except OSError as error:
            return error.errno
        return 0

    def shutdown(sock, how):
        if sock not in _ends:
            return real_shutdown(sock, how)
        end, waiters = _ends[sock]
        end.close()
        waiters.wake()

    def wait_for_read(sock, timeout=None):
        if sock not in _ends:
            return real_wait(sock, timeout)
        end, waiters = _ends[sock]
        return waiters.wait_for(lambda: _is_readable(end), timeout)

    real_connect = patches.function(socket.socket, "connect", connect)
    real_shutdown = patches.function(socket.socket, "shutdown", shutdown)
    real_wait = patches.function(urllib3.connection, "wait_for_read", wait_for_read)
    patches.function(socket.socket, "connect_ex", connect_ex)


def _is_readable(end):
    return end.inbox or end.has_ended or end.is_closed


class _InMemory(socket.socket):
    __slots__ = ()

    def _when(self, condition):
        end, waiters = _ends[self]
        if not waiters.wait_for(lambda: condition(end), self.gettimeout()):
            raise TimeoutError("timed out")
        return end

    def sendall(self, data):
        end = self._when(lambda end: end.is_closed or not end.is_full)
        if end.is_closed or end.has_ended:
            raise BrokenPipeError(32, "Broken pipe")
        if data := bytes(data):
            end.send(data)

    def send(self, data):
        self.sendall(data)
        return memoryview(data).nbytes

    def recv(self, most):
        end = self._when(_is_readable)
        return bytes(end.read(most)) if end.inbox else b""

    def recv_into(self, buffer, most=0):
        data = self.recv(most or len(buffer))
        buffer[: len(data)] = data
        return len(data)

    def _real_close(self):
        _ends[self][0].close()
        super()._real_close()
