"""The commands that need an admin's token: tokens, nodes and the catalog's backups."""

import os
import secrets
import time
from typing import get_args

import click

from medoid.api.operations import NewToken, NodeState, Role, Status, TokenInfo, some_of
from medoid.catalog.tokens import PREFIX, id_of
from medoid.cli import options
from medoid.cli.display import clock, note, print_json, print_table
from medoid.cli.launcher import lifecycle
from medoid.cli.settings import Duration
from medoid.cli.status import look
from medoid.client.discovery import connect
from medoid.client.layout import Home
from medoid.client.transport import path_of
from medoid.errors import NotFound, Unavailable

_NAMES = click.argument("names", metavar="NODE_OR_MACHINE...", nargs=-1, required=True)


@click.group()
def token() -> None:
    """Create, list or revoke teams' tokens."""


@token.command("create")
@click.option("--team", required=True, help="Letters, digits, '_', '.' and '-'.")
@click.option("--role", type=click.Choice(get_args(Role)), required=True)
@click.option("--expires", type=Duration(), help="After so long, such as 12h or 30d.  [default: never]")
def create_token(team: str, role: str, expires: float | None) -> None:
    """Print a new token. It cannot be shown again.

    `read` runs jobs on any collection. `write` also creates collections and changes the team's own. `admin`
    does everything.
    """
    asked: dict[str, object] = {"team": team, "role": role, "request_id": secrets.token_hex(16)}
    made = connect().call("POST", "/v1/tokens", NewToken, asked | ({"expires": expires} if expires else {}))
    click.echo(made.token)
    note(f"To revoke it: medoid token revoke {made.id}")


@token.command("list")
@options.as_json
def list_tokens(as_json: bool) -> None:
    """List the tokens, without their secrets."""
    tokens = connect().call("GET", "/v1/tokens", list[TokenInfo])
    if as_json:
        return print_json(tokens)
    print_table(
        ("ID", "team", "role", "created", "state"),
        ((t.id, t.team, t.role, clock(t.created), _validity(t)) for t in tokens),
    )


@token.command()
@click.argument("which", metavar="ID_OR_TOKEN")
def revoke(which: str) -> None:
    """Revoke a token. Once this returns, no coordinator accepts it, and its jobs and transfers stop."""
    token_id = id_of(which) if which.startswith(PREFIX) else which
    info = connect().call("DELETE", path_of("tokens", token_id), TokenInfo)
    click.echo(f"Revoked {info.id}, a {info.role} token of {info.team}")


@click.group()
def nodes() -> None:
    """List, drain or remove nodes. To add one, start it."""


@nodes.command("list")
@options.as_json
def list_nodes(as_json: bool) -> None:
    """List the nodes."""
    found = connect().call("GET", "/v1/nodes", list[NodeState])
    if as_json:
        return print_json(found)
    has_racks = any(node.rack for node in found)
    print_table(
        ("node", "machine", *["rack"] * has_racks, "URL", "state"),
        ((n.name, n.machine, *[n.rack or "-"] * has_racks, n.url, _state(n)) for n in found),
    )


@nodes.command()
@_NAMES
@click.option(
    "--timeout", type=click.FloatRange(min=0), metavar="SECONDS", help="Stop waiting; the drain goes on."
)
def drain(names: tuple[str, ...], timeout: float | None) -> None:
    """Move all copies off these nodes, and return when they can be removed. Jobs go on meanwhile."""
    cluster, began, shown = connect(), time.monotonic(), None
    draining = set(cluster.call("POST", "/v1/nodes/drain", list[str], {"names": names}))
    while True:
        time.sleep(1)
        everyone = cluster.call("GET", "/v1/nodes", list[NodeState])
        states = [node for node in everyone if node.name in draining]
        if stopped := next((node for node in states if not node.draining), None):
            raise Unavailable(f"{stopped.name} has been told to stop draining")
        if not (left := sum(node.copies_to_move for node in states)):
            return click.echo(f"Drained {len(draining)} nodes. Next: medoid nodes remove {' '.join(names)}")
        silent = [node.name for node in everyone if not (node.up or node.draining or node.compute_only)]
        cause = f" (not answering: {some_of(silent)})" * bool(silent)
        if timeout is not None and time.monotonic() - began > timeout:
            raise Unavailable(f"{left:,} copies are yet to move; the drain goes on{cause}")
        if (line := f"{left:,} copies to move{cause}") != shown:
            note(shown := line)


@nodes.command()
@_NAMES
def undrain(names: tuple[str, ...]) -> None:
    """Let these nodes take copies again."""
    back = connect().call("POST", "/v1/nodes/undrain", list[str], {"names": names})
    click.echo(f"{len(back)} nodes take copies again")


@nodes.command()
@_NAMES
@click.option(
    "--not-restored",
    is_flag=True,
    help="You are sure that the catalog has not been restored or abandoned on the silent machines. This is "
    "needed if neither a recovery location nor enough machines can say so.",
)
def remove(names: tuple[str, ...], not_restored: bool) -> None:
    """Forget nodes that are drained or dead, and dead coordinators.

    It also clears a removed node's disk, which purges then stop naming, so wipe that disk first.
    Stop a removed node, or it joins again at its next start. In a local cluster this command does that, and
    also removes etcd processes that have no seat.
    """
    cluster = connect()
    found = cluster.call("GET", "/v1/status", Status, query={"brief": True})
    processes = found.processes + found.removed
    removable = [process for process in processes if process.role != "etcd"]
    local = not os.environ.get("MEDOID_URL")
    # The cluster may have forgotten a dead compute-only node already.
    spares = [each for each in look().processes if each.spare or each.compute_only] if local else []
    removable += spares
    if unknown := set(names) - {each.name for each in removable} - {each.machine for each in removable}:
        raise NotFound(f"there is no node, coordinator or machine {min(unknown)!r}")
    message = {"names": names, **({"not_restored": True} if not_restored else {})}
    removed = cluster.call("POST", "/v1/nodes/remove", list[str], message)
    # If it had to be asked anew, the first try may have removed some.
    found = cluster.call("GET", "/v1/status", Status, query={"brief": True})
    still = {each.name for each in found.processes + found.removed}
    meant = [each.name for each in removable if {each.name, each.machine} & set(names) and not each.spare]
    removed += [name for name in meant if name not in still and name not in removed]
    coordinators = {each.name for each in processes if each.role == "coordinator"}
    removed.sort(key=lambda name: (name in coordinators, name))
    if local:
        removed += [each.name for each in spares if {each.name, each.machine} & set(names)]
        removed = list(dict.fromkeys(removed))
        lifecycle.retire(Home(), removed)
    click.echo(f"Removed {', '.join(removed) or 'nothing'}")


def _validity(token: TokenInfo) -> str:
    if token.revoked or token.has_expired(time.time()):
        return "revoked" if token.revoked else "expired"
    return f"valid until {clock(token.expires)}" if token.expires else "valid"


def _state(node: NodeState) -> str:
    draining = f", draining: {node.copies_to_move:,} copies to move" if node.copies_to_move else ", drained"
    return ("up" if node.up else "down") + draining * node.draining + ", compute-only" * node.compute_only
