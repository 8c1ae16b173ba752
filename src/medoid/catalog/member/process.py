"""The etcd program itself."""

import asyncio
import contextlib
import functools
import logging
import os
from collections.abc import AsyncIterator, Mapping

from medoid.catalog.member.config import MemberConfig, client_url, find_etcd, name_of, raft_url
from medoid.net.children import die_with
from medoid.net.loops import running
from medoid.net.security import AUTHORITY, CERTIFICATE, KEY

log = logging.getLogger("etcd")


@contextlib.asynccontextmanager
async def etcd_process(
    config: MemberConfig, cluster: Mapping[str, str], founding: bool, compare: bool
) -> AsyncIterator[asyncio.subprocess.Process]:
    """Run etcd for the length of a block. `cluster` maps names to Raft URLs, and matters on an empty disk.

    With `compare`, etcd ends before it serves anyone if its records differ from a running member's.
    """
    environment = {name: value for name, value in os.environ.items() if not name.startswith("ETCD_")}
    # The cluster's own authority vouches for a peer, whichever of its addresses it calls from. These are
    # variables because the flags' names depend on etcd's version, and an unknown flag is fatal.
    environment["ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION"] = "true"
    environment["ETCD_EXPERIMENTAL_INITIAL_CORRUPT_CHECK"] = str(compare).lower()
    process = await asyncio.create_subprocess_exec(
        find_etcd(),
        *(f"--{name}={value}" for name, value in _flags(config, cluster, founding).items()),
        env=environment,
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
        limit=1 << 24,
        process_group=0,  # Ctrl-C is for the keeper
        preexec_fn=functools.partial(die_with, os.getpid()),
    )
    async with running(_relay(process)):
        try:
            yield process
        finally:
            # A leader first hands over, which takes long if the others are stopping too.
            with contextlib.suppress(ProcessLookupError, TimeoutError):
                process.terminate()
                await asyncio.wait_for(process.wait(), 0.5)
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()


async def _relay(process: asyncio.subprocess.Process) -> None:
    assert process.stdout
    async for line in process.stdout:
        log.warning("%s", line.decode(errors="replace").rstrip())


def _flags(config: MemberConfig, cluster: Mapping[str, str], founding: bool) -> dict[str, object]:
    tls = {
        "cert-file": config.credentials / CERTIFICATE,
        "key-file": config.credentials / KEY,
        "trusted-ca-file": config.credentials / AUTHORITY,
        "client-cert-auth": "true",
    }
    return {
        "name": name_of(config.address),
        "data-dir": config.data_dir,
        "listen-client-urls": client_url(config.bind),
        "advertise-client-urls": client_url(config.address),
        "listen-peer-urls": raft_url(config.bind),
        "initial-advertise-peer-urls": raft_url(config.address),
        "initial-cluster": ",".join(f"{name}={url}" for name, url in cluster.items()),
        "initial-cluster-state": "new" if founding else "existing",
        **tls,
        **{f"peer-{name}": value for name, value in tls.items()},
        "pre-vote": "true",  # a member that comes back does not unseat the leader
        # The check only adds a wait of 5 s: the keeper changes members when both others have just committed.
        "strict-reconfig-check": "false",
        "snapshot-count": 10_000,  # bounds memory, and the replay at a start
        "quota-backend-bytes": config.quota,
        "logger": "zap",
        "log-level": "error",
    }
