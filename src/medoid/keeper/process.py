"""The etcd program itself."""

import asyncio
import contextlib
import functools
import logging
import os
from collections.abc import AsyncIterator, Mapping

from medoid.catalog.member.config import MemberConfig, client_url, name_of, raft_url
from medoid.keeper.program import environment
from medoid.net.children import die_with
from medoid.net.loops import running
from medoid.net.security import AUTHORITY, CERTIFICATE, KEY

log = logging.getLogger("etcd")


@contextlib.asynccontextmanager
async def etcd_process(command: list[str]) -> AsyncIterator[asyncio.subprocess.Process]:
    """Run etcd for the length of a block."""
    process = await asyncio.create_subprocess_exec(
        *command,
        env=environment(),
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
        # etcd's gRPC library ignores --log-level, and warns of every caller that hangs up.
        level = logging.DEBUG if line.startswith(b"WARNING:") and b"grpc" in line else logging.WARNING
        log.log(level, "%s", line.decode(errors="replace").rstrip())


def common_flags(
    config: MemberConfig, cluster: Mapping[str, str], founding: bool, token: str = ""
) -> dict[str, object]:
    """`cluster` maps names to Raft URLs, and matters on an empty disk."""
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
        "initial-cluster-token": token or "etcd-cluster",  # etcd's default
        **tls,
        **{f"peer-{name}": value for name, value in tls.items()},
        "pre-vote": "true",  # a member that comes back does not unseat the leader
        # The check only adds a wait of 5 s: the keeper changes members when both others have just committed.
        "strict-reconfig-check": "false",
        "quota-backend-bytes": config.quota,
        "logger": "zap",
        "log-level": "error",
    }
