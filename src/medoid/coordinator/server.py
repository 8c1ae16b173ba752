"""The coordinator process: its parts, wired together."""

import socket
from functools import partial

from medoid.catalog import history
from medoid.catalog.lease import Lease
from medoid.coordinator import upgrade
from medoid.coordinator.context import Context, CoordinatorConfig
from medoid.coordinator.data.plane import Data
from medoid.coordinator.http.collections import collection_routes
from medoid.coordinator.http.downloads import DownloadRoutes
from medoid.coordinator.http.jobs import JobRoutes
from medoid.coordinator.http.old_work import cancel_old_work
from medoid.coordinator.http.public import PublicApi
from medoid.coordinator.http.standing import Standing
from medoid.coordinator.http.top import DRIVING, TopRoutes
from medoid.coordinator.http.transfers import TransferRoutes
from medoid.coordinator.jobs.executor import Executor
from medoid.coordinator.jobs.picks import PICKS
from medoid.coordinator.jobs.service import PROGRESS, Jobs
from medoid.coordinator.looks import Check
from medoid.coordinator.machines import Machines
from medoid.coordinator.members import KEEP_CONNECTIONS, Members
from medoid.coordinator.memory import collect_seldom, keep_freed_pages
from medoid.coordinator.recovery.automatic_backups import AutomaticBackups
from medoid.coordinator.recovery.watch import RecoveryWatch
from medoid.coordinator.steward import Steward
from medoid.coordinator.transfers.service import Transfers
from medoid.keeper.originals import open_catalog
from medoid.net.loops import every, running
from medoid.net.peers import Peers
from medoid.net.server import make_app, run_until_signalled, serve, serve_probes
from medoid.protocol.compute import IS_MEMBER, JOIN_COMPUTE
from medoid.protocol.coordinators import DRIVEN, NAME
from medoid.protocol.nodes import FORMER_NAME, IS_DISPLACED, JOIN
from medoid.protocol.release import WHICH_RELEASE, tell_release


async def run_coordinator(config: CoordinatorConfig, listener: socket.socket) -> None:
    keep_freed_pages()

    async def name(_: None, __: memoryview) -> str:
        return config.name

    async with (
        Peers(config.security, KEEP_CONNECTIONS) as peers,
        open_catalog(config.etcd, config.security) as etcd,
    ):
        members = Members(etcd, peers)
        context = Context(config=config, etcd=etcd, lease=Lease(etcd), peers=peers, members=members)
        data = Data(context)
        steward = Steward(data)
        executor = Executor(context, data)
        jobs = Jobs(context, data, executor)
        transfers = Transfers(data)
        recovery, automatic = RecoveryWatch(context, data.clock), AutomaticBackups(data)

        standing = Standing(context, data.clock)
        peers.caller = standing.caller
        app = make_app(config.security)
        app.middlewares.append(standing.admit)
        serve_probes(app)
        serve(app, NAME, name)
        serve(app, WHICH_RELEASE, tell_release)
        serve(app, JOIN, members.join)
        serve(app, FORMER_NAME, members.former_name)
        serve(app, IS_DISPLACED, members.is_displaced)
        serve(app, JOIN_COMPUTE, steward.compute_nodes.join)
        serve(app, IS_MEMBER, steward.compute_nodes.is_member)
        serve(app, DRIVEN, executor.driven)
        serve(app, PROGRESS, jobs.progress)
        serve(app, PICKS, jobs.early_picks.serve)
        top = TopRoutes(data, executor, jobs, machines := Machines(members, peers))
        serve(app, DRIVING, top.driving)
        routes = [
            *top.routes(),
            *collection_routes(data, executor.frame, steward.purger.dry_run, steward.acceptor.accept),
            *DownloadRoutes(data, executor.verdicts).routes(),
            *JobRoutes(data, executor, jobs).routes(),
            *TransferRoutes(data, transfers, executor.verdicts).routes(),
        ]
        checks: list[Check] = [
            data.health,
            jobs.health,
            partial(recovery.health, data.rolls),
            automatic.health,
        ]
        api = PublicApi(
            app,
            data,
            routes,
            copies=steward.health,
            quick_copies=steward.quick_health,
            last_copies=steward.last_health,
            checks=checks,
            machines=machines,
        )

        async def back_up() -> None:
            if steward.elected:
                await automatic.make_if_due()

        async def scrub() -> None:
            if steward.elected:
                await data.rolls.renew_if_unsound()
                await data.rolls.scrub()
                await automatic.scrub()

        async def work() -> None:
            await upgrade.shut_out_the_earliest(context, partial(cancel_old_work, context, jobs, transfers))
            async with running(
                context.lease.keep(config.security),
                every(history.TELL_EVERY, lambda: history.tell_what_is_read(etcd, context.lease)),
                every(0.5, members.refresh),
                every(1, members.keep_warm),
                every(2, data.intake.overtaking.resign_if_cut_off),
                every(0.5, jobs.oversee),
                every(1, recovery.look),
                every(1, back_up),
                every(10, scrub),
                executor.crews.run(),
                collect_seldom(),
                data.background(),
                steward.run(),
                transfers.run(),
                api.run(),
            ):
                await standing.until_replaced()
            # From now on it only says why it refuses, and ends once its etcd members have been emptied.
            await every(1, members.refresh)

        async with running(etcd.end_when_lost(), work()):
            await run_until_signalled(app, listener)
