"""Hosts, ports and listening sockets."""

import ipaddress
import socket
from typing import NamedTuple, Self
from urllib.parse import urlsplit

from medoid.errors import BadRequest, Unavailable

LOOPBACK = "127.0.0.1"


class Address(NamedTuple):
    host: str
    port: int

    @classmethod
    def parse(cls, text: str, default_port: int = 0) -> Self:
        """From HOST, HOST:PORT or a URL."""
        try:
            parts = urlsplit(text if "//" in text else f"//{text}")
            if parts.hostname and (port := parts.port or default_port):
                return cls(parts.hostname, port)
        except ValueError:
            pass
        raise BadRequest(f"{text!r} is not HOST:PORT")

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"

    def url(self, tls: bool) -> str:
        return f"{'https' if tls else 'http'}://{self}"

    def plus(self, ports: int) -> "Address":
        return Address(self.host, self.port + ports)

    @property
    def is_loopback(self) -> bool:
        try:
            return ipaddress.ip_address(self.host).is_loopback
        except ValueError:
            return self.host == "localhost"

    def listen(self) -> socket.socket:
        family = socket.AF_INET6 if ":" in self.host else socket.AF_INET
        try:
            return socket.create_server(self, family=family, backlog=4096)
        except OSError as error:
            raise Unavailable(f"cannot listen on {self}: {error}") from None
