"""Blocking sockets, such as the client's. One that listens, or calls a simulated port, is in memory."""

import contextlib
import socket
import socketserver
import weakref

import urllib3.connection

from tests.simulator.network import PORTS, refusal
from tests.simulator.scheduler import Waiters, running

_ends, _listeners = weakref.WeakKeyDictionary(), weakref.WeakKeyDictionary()


def install(patches, network):
    def connect(sock, address):
        if not (isinstance(address, tuple) and address[1] in PORTS):
            return real_connect(sock, address)
        assert running(), "a real thread cannot call into a simulation"
        answers, waiters = [], Waiters()
        network.connect(address[1], lambda end: (answers.append(end), waiters.wake()))
        if not waiters.wait_for(lambda: answers, sock.gettimeout()):
            raise TimeoutError("timed out")
        if (end := answers[0]) is None:
            raise refusal()
        _attach(sock, end)

    def bind(sock, address):
        if (sock.family, sock.type) != (socket.AF_INET, socket.SOCK_STREAM):
            return real_bind(sock, address)
        _listeners[sock], sock.__class__ = network.listen(address[1]), _Listening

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

    patches.callback(lambda: (_ends.clear(), _listeners.clear()))  # their values lead back to their keys
    real_connect = socket.socket.connect
    patches.value(socket.socket, "connect", connect)
    patches.value(socketserver, "_ServerSelector", _Selector)
    real_bind = patches.function(socket.socket, "bind", bind)
    real_shutdown = patches.function(socket.socket, "shutdown", shutdown)
    real_wait = patches.function(urllib3.connection, "wait_for_read", wait_for_read)
    patches.function(socket.socket, "connect_ex", connect_ex)


def _is_readable(end):
    return end.inbox or end.has_ended or end.is_closed


def _attach(sock, end):
    waiters = Waiters()
    sock.__class__, _ends[sock], end.changed = _InMemory, (end, waiters), waiters.wake
    return sock


class _Listening(socket.socket):
    __slots__ = ()

    def listen(self, backlog=0):
        pass

    def getsockname(self):
        return "127.0.0.1", _listeners[self].port

    def accept_with(self, accept):
        _listeners[self].accept_with(accept)

    def has_caller(self, timeout):
        listener = _listeners[self]
        return listener.called.wait_for(lambda: listener.backlog, timeout)

    def accept(self):
        if not self.has_caller(self.gettimeout()):
            raise TimeoutError("timed out")
        end = _listeners[self].backlog.pop(0)
        return _attach(socket.socket(), end), ("127.0.0.1", end.other.port)

    def _real_close(self):
        if listener := _listeners.get(self):
            listener.close()
        super()._real_close()


class _Selector(contextlib.nullcontext):
    """For the servers of `socketserver`."""

    def __enter__(self):
        return self

    def register(self, server, _):
        self.select = server.socket.has_caller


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
        if self in _ends:
            _ends[self][0].close()
        super()._real_close()
