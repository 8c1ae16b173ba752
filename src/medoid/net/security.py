"""What a process needs to prove that it belongs to the cluster."""

import hmac
import ssl
from dataclasses import dataclass, field
from pathlib import Path

from medoid.errors import BadRequest
from medoid.net.resuming import ResumingClient

# The files of one machine's credentials folder.
SECRET, AUTHORITY, CERTIFICATE, KEY = "secret", "ca.pem", "cert.pem", "key.pem"


@dataclass(frozen=True)
class Security:
    secret: str = field(repr=False)
    server_tls: ssl.SSLContext | None = None
    """None for a process that listens in plain text."""
    client_tls: ssl.SSLContext | None = None
    """For https URLs. It holds the certificate without which etcd lets no one in."""

    @property
    def header(self) -> str:
        return f"Bearer {self.secret}"

    def admits(self, header: str) -> bool:
        """Whether an Authorization header holds the cluster's secret."""
        return hmac.compare_digest(header.encode(errors="replace"), self.header.encode())


def load_security(folder: Path, tls: bool) -> Security:
    """Read a credentials folder. With `tls` the process listens encrypted."""
    client, server = ResumingClient(ssl.PROTOCOL_TLS_CLIENT), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    try:
        secret = (folder / SECRET).read_text().strip()
        client.load_verify_locations(folder / AUTHORITY)
        for context in (client, server):
            context.load_cert_chain(folder / CERTIFICATE, folder / KEY)
    except OSError as error:
        raise BadRequest(f"{folder} is not a folder made by `medoid certs`: {error}") from None
    if len(secret) < 32:
        raise BadRequest(f"the secret in {folder} is too short: `medoid certs` makes one")
    for name in (SECRET, KEY):
        if (folder / name).stat().st_mode & 0o007:
            raise BadRequest(f"every user of this machine can read {folder / name}: chmod 600 it")
    return Security(secret, server if tls else None, client)
