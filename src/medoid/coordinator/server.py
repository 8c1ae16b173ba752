"""The coordinator process: its parts, wired together."""

import socket

from medoid.catalog.etcd import Etcd
from medoid.catalog.lease import RENEW_EVERY, Lease
from medoid.coordinator.context import Context, CoordinatorConfig
from medoid.coordinator.http.public import PublicApi
from medoid.coordinator.members import Members
from medoid.net.loops import every, running
from medoid.net.peers import Peers, open_session
from medoid.net.server import make_app, run_until_signalled, serve
from medoid.node.config import JOIN


async def run_coordinator(config: CoordinatorConfig, listener: socket.socket) -> None:
    async with Peers(config.security) as peers, open_session(config.security) as session:
        etcd = Etcd(config.etcd, session)
        context = Context(
            config=config, etcd=etcd, lease=Lease(etcd), peers=peers, members=Members(etcd, peers)
        )
        app = make_app(config.security)
        serve(app, JOIN, context.members.join)
        api = PublicApi(app, context, routes=[], checks=[])
        async with running(
            every(RENEW_EVERY, context.lease.renew), every(0.5, context.members.refresh), api.run()
        ):
            await run_until_signalled(app, listener)
