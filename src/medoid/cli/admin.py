"""The commands that need an admin's token: tokens, nodes and the catalog's backups."""

import os
import secrets
import time
from pathlib import Path
from typing import get_args

import click
import msgspec

from medoid.api.operations import NewToken, NodeState, Restored, Role, Status, TokenInfo
from medoid.catalog.tokens import PREFIX, id_of
from medoid.cli import options
from medoid.cli.display import clock, note, print_json, print_table
from medoid.cli.launcher import lifecycle
from medoid.cli.launcher.files import write_private
from medoid.client.discovery import connect
from medoid.client.layout import Home
from medoid.client.transport import path_of
from medoid.errors import BadRequest, NotFound, Unavailable

_NAMES = click.argument("names", metavar="NODE_OR_MACHINE...", nargs=-1, required=True)


@click.group()
def token() -> None:
    """Create, list or revoke teams' tokens."""


@token.command("create")
@click.option("--team", required=True, help="Letters, digits, '_', '.' and '-'.")
@click.option("--role", type=click.Choice(get_args(Role)), required=True)
def create_token(team: str, role: str) -> None:
    """Print a new token. It cannot be shown again.

    `read` runs jobs on any collection. `write` also creates collections and changes the team's own. `admin`
    does everything.
    """
    asked = {"team": team, "role": role, "request_id": secrets.token_hex(16)}
    made = connect().call("POST", "/v1/tokens", NewToken, asked)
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
        ((t.id, t.team, t.role, clock(t.created), "revoked" if t.revoked else "valid") for t in tokens),
    )


@token.command()
@click.argument("which", metavar="ID_OR_TOKEN")
def revoke(which: str) -> None:
    """Revoke a token. Once this returns, no coordinator accepts it."""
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
    print_table(("node", "machine", "URL", "state"), ((n.name, n.machine, n.url, _state(n)) for n in found))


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
        time.sleep(1)  # first, so that every coordinator has stopped giving them files
        states = [node for node in cluster.call("GET", "/v1/nodes", list[NodeState]) if node.name in draining]
        if stopped := next((node for node in states if not node.draining), None):
            raise Unavailable(f"{stopped.name} has been told to stop draining")
        if not (left := sum(node.copies_to_move for node in states)):
            return click.echo(f"Drained {len(draining)} nodes. Next: medoid nodes remove {' '.join(names)}")
        if timeout is not None and time.monotonic() - began > timeout:
            raise Unavailable(f"{left:,} copies are yet to move; the drain goes on")
        if left != shown:
            note(f"{left:,} copies to move")
            shown = left


@nodes.command()
@_NAMES
def undrain(names: tuple[str, ...]) -> None:
    """Let these nodes take copies again."""
    back = connect().call("POST", "/v1/nodes/undrain", list[str], {"names": names})
    click.echo(f"{len(back)} nodes take copies again")


@nodes.command()
@_NAMES
def remove(names: tuple[str, ...]) -> None:
    """Forget nodes that are drained or dead, and dead coordinators.

    Stop a removed node, or it joins again at its next start. In a local cluster this command does that.
    """
    cluster = connect()
    processes = cluster.call("GET", "/v1/status", Status, query={"brief": True}).processes
    removable = [process for process in processes if process.role != "etcd"]
    if unknown := set(names) - {each.name for each in removable} - {each.machine for each in removable}:
        raise NotFound(f"there is no node, coordinator or machine {min(unknown)!r}")
    removed = cluster.call("POST", "/v1/nodes/remove", list[str], {"names": names})
    if not os.environ.get("MEDOID_URL"):
        lifecycle.retire(Home(), removed)
    click.echo(f"Removed {', '.join(removed) or 'nothing'}")


@click.group()
def catalog() -> None:
    """Back up or restore the catalog, which says what the nodes' files are."""


@catalog.command()
@click.argument("file", type=click.Path(dir_okay=False, path_type=Path))
@click.option(
    "--keep", type=click.IntRange(1, 100), default=2, show_default=True, help="How many backups stay usable."
)
def backup(file: Path, keep: int) -> None:
    """Write the collections, snapshots and tokens to FILE. The nodes keep the files that it points to."""
    if not os.access(file.parent, os.W_OK) or (file.exists() and not file.is_file()):
        raise BadRequest(f"cannot write a backup to {file}")  # asking would release an older one for nothing
    asked = msgspec.json.encode({"keep": keep, "request_id": secrets.token_hex(8)})
    write_private(file, connect().request("POST", "/v1/catalog/backups", body=asked).data)
    click.echo(f"Wrote {file}")


@catalog.command()
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--with-tokens", is_flag=True, help="Restore the tokens too, even those revoked since.")
@click.option(
    "--skip-lost", is_flag=True, help="Leave out, and delete, collections whose files are not all there."
)
def restore(file: Path, with_tokens: bool, skip_lost: bool) -> None:
    """Fill a new, empty catalog from FILE. Whatever was written after the backup is deleted."""
    query = {"with_tokens": with_tokens, "skip_lost": skip_lost, "request_id": secrets.token_hex(8)}
    reply = connect().request("POST", "/v1/catalog/restore", query=query, body=file.read_bytes())
    done = msgspec.json.decode(reply.data, type=Restored)
    click.echo(f"Restored {len(done.collections)} collections as they were at {clock(done.created)}")
    if done.lost:
        click.echo(f"Left out: {', '.join(done.lost)}")
    if not with_tokens:
        click.echo("Teams need new tokens: medoid token create")


@catalog.command()
def release() -> None:
    """Stop keeping files for backups. The backups made so far soon become unusable."""
    connect().request("DELETE", "/v1/catalog/backups")
    click.echo("No files are kept for backups now")


def _state(node: NodeState) -> str:
    draining = f", draining: {node.copies_to_move:,} copies to move" if node.copies_to_move else ", drained"
    return ("up" if node.up else "down") + (draining if node.draining else "")
