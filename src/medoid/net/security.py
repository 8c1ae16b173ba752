"""What a process needs to prove that it belongs to the cluster."""

import hmac
import ssl
from dataclasses import dataclass, field


@dataclass(frozen=True)
class Security:
    secret: str = field(repr=False)
    server_tls: ssl.SSLContext | None = None
    client_tls: ssl.SSLContext | None = None

    @property
    def header(self) -> str:
        return f"Bearer {self.secret}"

    def admits(self, header: str) -> bool:
        """Whether an Authorization header holds the cluster's secret."""
        return hmac.compare_digest(header.encode(errors="replace"), self.header.encode())
