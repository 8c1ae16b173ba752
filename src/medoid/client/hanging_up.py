"""Closing the connections of a call that has given up, so that a coordinator drops them when it wakes."""

import contextlib
import socket
import threading
from typing import Any

from urllib3 import HTTPConnectionPool, HTTPSConnectionPool
from urllib3.connection import HTTPConnection, HTTPSConnection


class Attempt(threading.Thread):
    """Sends one request, through one of the `POOLS`."""

    connection: HTTPConnection | None = None
    is_wanted = True

    def hang_up(self) -> None:
        self.is_wanted = False
        if open_socket := (connection := self.connection) and connection.sock:
            with contextlib.suppress(OSError):  # it has been closed meanwhile
                socket.socket.shutdown(open_socket, socket.SHUT_RDWR)  # TLS's own would stop encrypting first


class _Plain(HTTPConnection):
    def send(self, data: Any) -> None:
        if isinstance(attempt := threading.current_thread(), Attempt):
            if self.sock is None:
                self.connect()
            attempt.connection = self
            if not attempt.is_wanted:
                raise ConnectionAbortedError("the call has given up")
        super().send(data)

    def getresponse(self) -> Any:
        try:
            return super().getresponse()
        finally:
            if isinstance(attempt := threading.current_thread(), Attempt):
                attempt.connection = None  # it goes back to the pool


class _Secure(_Plain, HTTPSConnection):
    pass


class _PlainPool(HTTPConnectionPool):
    ConnectionCls = _Plain


class _SecurePool(HTTPSConnectionPool):
    ConnectionCls = _Secure


POOLS = {"http": _PlainPool, "https": _SecurePool}
