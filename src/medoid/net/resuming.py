"""A TLS client that resumes its session with each host.

In a shuffle every node calls every other, and a full handshake costs milliseconds of CPU at each end. A
machine's nodes are forked from one parent and so share the key of their session tickets: one full handshake
with a machine then serves for all its nodes, for hours.
"""

import ssl
from typing import Any


class _Remembering(ssl.SSLObject):
    def do_handshake(self) -> None:
        super().do_handshake()
        if not self.session_reused:
            assert isinstance(self.context, ResumingClient)
            self.context.sessions[self.server_hostname] = self.session


class ResumingClient(ssl.SSLContext):
    sslobject_class = _Remembering

    def __init__(self, _protocol: int) -> None:
        self.sessions: dict[str | bytes | None, ssl.SSLSession | None] = {}
        # TLS 1.3 repeats the key exchange when it resumes, which leaves nothing saved.
        self.minimum_version = self.maximum_version = ssl.TLSVersion.TLSv1_2

    def wrap_bio(
        self,
        incoming: ssl.MemoryBIO,
        outgoing: ssl.MemoryBIO,
        server_side: bool = False,
        server_hostname: str | bytes | None = None,
        session: Any = None,
    ) -> ssl.SSLObject:
        session = session or self.sessions.get(server_hostname)
        return super().wrap_bio(incoming, outgoing, server_side, server_hostname, session)
