"""Find the cluster: from arguments, else from the environment, else in the local cluster's folder."""

import contextlib
import os
import socket
import ssl
from collections.abc import Sequence
from pathlib import Path

from medoid.client.layout import Home, Layout, Slot
from medoid.client.transport import Transport
from medoid.errors import BadRequest, Unavailable
from medoid.net.security import AUTHORITY, SECRET


def connect(
    url: str | Sequence[str] | None = None, token: str | None = None, ca_file: str | Path | None = None
) -> Transport:
    url = url or os.environ.get("MEDOID_URL")
    token = (token or os.environ.get("MEDOID_TOKEN", "")).strip()
    if url:
        # The local cluster's secret is never sent to an address that came from elsewhere.
        urls = [part.strip() for part in (url.split(",") if isinstance(url, str) else url) if part.strip()]
        return Transport(urls, token, _trusting(ca_file or os.environ.get("MEDOID_CA")))
    if ca_file:
        raise BadRequest("ca_file goes with a URL; a local cluster has its own authority")
    home = Home()
    if (layout := home.read()) is None:
        raise Unavailable(
            f"there is no cluster in {home.folder}: run `medoid up`, or set MEDOID_DIR or MEDOID_URL"
        )
    _refuse_strangers(home, layout.of("coordinator"))
    return connect_local(home, layout, token)


def _refuse_strangers(home: Home, coordinators: list[Slot]) -> None:
    """A copy of a cluster's folder has the same ports and secret, so the original would obey."""
    for slot in () if any(map(home.pids_of, coordinators)) else coordinators:
        with contextlib.suppress(OSError), socket.create_connection(slot.address, 1):
            if not home.pids_of(slot):
                raise Unavailable(
                    f"the cluster in {home.folder} is down, and another process has its port {slot.port}. "
                    "If one folder is a copy of another, only one of them can be up at a time"
                )


def connect_local(home: Home, layout: Layout, token: str | None = None) -> Transport:
    return Transport(
        [layout.url(slot) for slot in layout.of("coordinator")],
        token or (home.credentials / SECRET).read_text().strip(),
        _trusting(home.credentials / AUTHORITY if layout.tls else None),
    )


def _trusting(ca_file: str | Path | None) -> ssl.SSLContext | None:
    try:
        return ssl.create_default_context(cafile=ca_file) if ca_file else None
    except OSError as error:
        raise BadRequest(f"cannot read the certificate authority in {ca_file}: {error}") from None
