"""The commands that run one machine's part of a cluster, and the one that makes its credentials.

The servers are imported inside the commands, after `prepare_process` has set up the environment.
"""

import asyncio
import dataclasses
import functools
import logging
import re
import signal
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import uvloop

from medoid.catalog.member.config import MEMBERS, QUOTA, TAKEOVER_AFTER, MemberConfig, client_url, name_of
from medoid.cli.launcher import box
from medoid.cli.launcher.forks import supervise
from medoid.cli.launcher.logs import start_logging
from medoid.cli.launcher.names import refuse_unserved_files, take_folders
from medoid.cli.options import F, together
from medoid.cli.settings import Size, box_options, retention_options, take_retention
from medoid.errors import BadRequest
from medoid.keeper.program import find_etcd
from medoid.net.addresses import LOOPBACK, Address
from medoid.net.security import AUTHORITY, load_security
from medoid.storage.location import Location
from medoid.storage.private import make_private_folder

COORDINATOR_PORT, ETCD_PORT, NODE_PORT = 7400, 7410, 7500
_FOLDER = click.Path(file_okay=False, path_type=Path, resolve_path=True)
_PORT = click.IntRange(1, 65_000)


@dataclasses.dataclass(frozen=True)
class _Place:
    address: Address
    bind: Address

    def encrypts(self, tls: bool | None) -> bool:
        return not (self.address.is_loopback and self.bind.is_loopback) if tls is None else tls


def _take_place(options: dict[str, Any]) -> _Place:
    port = options.pop("port")
    address = Address(options.pop("host").lower(), options.pop("advertise_port") or port)
    own = address.host.replace("localhost", LOOPBACK)
    everywhere = "::" if ":" in address.host else "0.0.0.0"
    return _Place(address, Address(options.pop("bind") or (own if address.is_loopback else everywhere), port))


def _place_options(port: int) -> Callable[[F], F]:
    return together(
        click.option(
            "--credentials", type=_FOLDER, required=True, help="This machine's folder from `medoid certs`."
        ),
        click.option(
            "--host", default=LOOPBACK, show_default=True, help="How the others reach this machine."
        ),
        click.option(
            "--port", type=_PORT, default=port, show_default=True, help="The first port to listen on."
        ),
        click.option(
            "--bind", metavar="IP", help="Listen here.  [default: everywhere, unless --host is loopback]"
        ),
        click.option(
            "--advertise-port", type=_PORT, help="The port that the others call, if it is not --port."
        ),
    )


_tls_option = click.option(
    "--tls/--plain-text",
    default=None,
    help="Plain text shows data and tokens to the network.  [default: TLS off loopback]",
)
_machine_option = click.option("--machine", help="The label of what fails together.  [default: --host]")


def _addresses(text: str, default_port: int) -> tuple[Address, ...]:
    addresses = tuple(Address.parse(part.strip(), default_port) for part in text.split(",") if part.strip())
    if not addresses:
        raise BadRequest("the list of addresses is empty")
    return addresses


def _label(text: str) -> str:
    if not re.fullmatch(r"[A-Za-z0-9:][A-Za-z0-9_.:-]{0,199}", text):
        raise BadRequest(f"{text!r} will not do as a name: use letters, digits, '.', '_' and '-'")
    return text


@click.command()
@click.argument("folder", type=_FOLDER)
@click.argument("hosts", nargs=-1)
@click.option(
    "--alias", "aliases", multiple=True, help="Another name for all these hosts, such as a load balancer's."
)
@click.option(
    "--authority", type=_FOLDER, help="Sign with the authority of this earlier FOLDER, and only read it."
)
def certs(folder: Path, hosts: tuple[str, ...], aliases: tuple[str, ...], authority: Path | None) -> None:
    """Make a credentials folder, FOLDER/HOST, for each machine.

    The first run also makes the cluster's secret and its certificate authority. Keep FOLDER safe, and run
    this again to add machines. Pods need no HOSTS: each signs its own certificate, with --authority.
    """
    from medoid.cli.launcher.certificates import issue

    issue(folder, [host.lower() for host in hosts], aliases, authority)
    made = (
        f"Copy {folder}/HOST to each host." if hosts else f"{folder} has the cluster's secret and authority."
    )
    click.echo(f"{made} Users need only {(authority or folder) / AUTHORITY}.")


@click.command()
@click.option(
    "--members",
    required=True,
    metavar="HOST[:PORT],...",
    help="The three founders, then any spares. The same on all.",
)
@click.option("--data-dir", type=_FOLDER, required=True)
@_place_options(ETCD_PORT)
@click.option(
    "--quota", type=Size(), default=QUOTA, help="The most that the catalog may hold.  [default: 8G]"
)
@click.option(
    "--replaces", metavar="HOST[:PORT]", help="Take the seat of this member, which is gone for good."
)
@click.option(
    "--trust-disk",
    is_flag=True,
    help="Start without hearing from both others. An old disk then loses writes.",
)
@click.option(
    "--takeover-after",
    type=click.IntRange(min=3),
    default=TAKEOVER_AFTER,
    metavar="SECONDS",
    show_default=True,
    help="As a spare, take the seat of a member that has been gone this long.",
)
def etcd(members: str, replaces: str | None, **options: Any) -> None:
    """Run one of the three etcd members, or a spare, on --port and the two ports after it.

    It is always encrypted, and admits only the cluster's certificates. A member whose disk is empty, old or
    damaged rejoins by itself, and votes only when it has caught up. A spare takes the seat of a member that
    is gone, which is a spare itself if it comes back.
    """
    box.prepare_process()
    from medoid.keeper.keeper import run_member

    place = _take_place(options)
    config = MemberConfig(
        address=place.address,
        bind=place.bind,
        members=_addresses(members, ETCD_PORT),
        replaces=Address.parse(replaces, ETCD_PORT) if replaces else None,
        **options,
    )
    if len(set(config.members)) < max(MEMBERS, len(config.members)) or config.address not in config.members:
        raise BadRequest(
            f"--members must list {MEMBERS} different members and any spares, {config.address} among them"
        )
    if config.replaces in config.members:
        raise BadRequest("--replaces must name a member that is no longer in --members")
    find_etcd()
    make_private_folder(config.data_dir)
    start_logging(name_of(config.address))
    asyncio.run(run_member(config))


@click.command()
@click.option(
    "--etcd", "members", required=True, metavar="HOST[:PORT],...", help="The etcd members and spares."
)
@_place_options(COORDINATOR_PORT)
@_tls_option
@_machine_option
@click.option("--name", help="[default: coordinator-HOST-PORT]")
@click.option(
    "--recovery",
    metavar="URL",
    help="A folder or bucket off the cluster, for backups. The same on all coordinators.  [required]",
)
@retention_options
def coordinator(
    members: str, credentials: Path, tls: bool | None, machine: str | None, name: str | None, **options: Any
) -> None:
    """Run a coordinator: the public API, and the driver of jobs. It keeps nothing on disk."""
    if options["recovery"] is None:
        raise BadRequest(
            "a coordinator needs a recovery location, or the cluster would have no backups. Give every "
            "coordinator the same --recovery: a folder that all of them mount, or a URL such as "
            "s3://BUCKET/PATH. It must not fail along with the cluster"
        )
    recovery = Location.at(options["recovery"])
    box.prepare_process()
    from medoid.coordinator.context import CoordinatorConfig
    from medoid.coordinator.server import run_coordinator

    place = _take_place(options)
    tls = place.encrypts(tls)
    config = CoordinatorConfig(
        name=_label(name or f"coordinator-{place.address.host}-{place.address.port}"),
        machine=_label(machine or place.address.host),
        url=place.address.url(tls),
        etcd=tuple(map(client_url, _addresses(members, ETCD_PORT))),
        security=load_security(credentials, tls),
        recovery=recovery,
        **take_retention(options),
    )
    start_logging(config.name)
    box.preload()
    uvloop.run(run_coordinator(config, place.bind.listen()))


@click.command()
@click.option("--coordinators", required=True, metavar="HOST[:PORT],...", help="Some of the coordinators.")
@click.option("--data-dir", type=_FOLDER, required=True, help="Each node gets its own folder in here.")
@click.option(
    "--count", type=click.IntRange(1, 10_000), default=1, show_default=True, help="How many nodes to run."
)
@_place_options(NODE_PORT)
@_tls_option
@_machine_option
@click.option("--rack", metavar="LABEL", help="No two copies share a rack, where there are three or more.")
@click.option(
    "--name",
    help="The nodes are called NAME-0, NAME-1 and so on.  [default: as their folders, or --machine]",
)
@click.option("--compute-only", is_flag=True, help="Run tasks, and hold no copy of any file.")
@click.option(
    "--cache",
    type=Size(),
    help="With --compute-only: memory for fetched rows, beside --memory.  [default: half of the rest, and "
    "at most --memory]",
)
@box_options
def node(
    coordinators: str, data_dir: Path, count: int, tls: bool | None, machine: str | None, **options: Any
) -> None:
    """Run this machine's nodes, on --port and the ports after it. One that dies is started again."""
    box.prepare_process()
    from medoid.node.config import NodeConfig
    from medoid.node.joining import await_admission, reserve
    from medoid.node.server import run_node

    place = _take_place(options)
    if max(place.address.port, place.bind.port) + count > 65_536:
        raise BadRequest(f"there is no room for {count} ports from there on: lower --port")
    if options["cache"] and not options["compute_only"]:
        raise BadRequest("--cache goes with --compute-only")
    machine, memory = _label(machine or place.address.host), options["memory"] or box.default_memory()
    given = options["name"] and _label(options["name"])
    make_config = functools.partial(
        NodeConfig,
        machine=machine,
        rack="" if options["rack"] is None else _label(options["rack"]),
        box_dir=data_dir / "box",
        coordinators=tuple(
            each.url(_Place(each, each).encrypts(tls)) for each in _addresses(coordinators, COORDINATOR_PORT)
        ),
        security=load_security(options["credentials"], place.encrypts(tls)),
        cores=options["cores"] or box.default_cores(),
        memory=memory,
    )

    def configure(prefix: str, number: int) -> NodeConfig:
        name, origin = f"{prefix}-{number}", place.address.plus(number).url(place.encrypts(tls))
        return make_config(name=name, origin=origin, data_dir=data_dir / name)

    def run(number: int) -> None:
        config = configure(folders.prefix, number)
        start_logging(config.name)
        folders.await_return(number)
        if folders.is_empty(number):
            uvloop.run(await_admission(config))
            folders.await_return(number)  # its disk may have been mounted meanwhile
        make_private_folder(config.box_dir)
        uvloop.run(run_node(config, place.bind.plus(number).listen()))

    def compute(number: int) -> None:
        config = configure(given or f"compute-{place.address.host}-{place.address.port}", number)
        cache = (options["cache"] or box.default_cache(memory)) // count
        start_logging(config.name)
        make_private_folder(folder := data_dir / "compute" / config.name)
        config = dataclasses.replace(config, data_dir=folder, cache=cache)
        uvloop.run(run_node(config, place.bind.plus(number).listen()))

    # Find out now, once, what would otherwise make every child fail for ever.
    make_private_folder(data_dir / "box")
    for number in range(count):
        place.bind.plus(number).listen().close()
    start_logging(given or machine)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())  # it may wait long for a coordinator
    if options["compute_only"]:
        refuse_unserved_files(data_dir)
    else:
        unique = "-".join(dict.fromkeys([machine, place.address.host, str(place.address.port)]))
        first = configure(machine, 0)
        folders = take_folders(
            data_dir, count, given, machine, lambda: asyncio.run(reserve(first, machine, unique))
        )
        if len(folders.paths) > count:
            count = len(folders.paths)
            logging.warning(
                "running %d nodes, since they hold files. To run fewer, drain the last, restart once "
                "their files have been deleted, and only then remove them",
                count,
            )
    box.preload()
    supervise(
        [functools.partial(compute if options["compute_only"] else run, number) for number in range(count)]
    )
