"""`medoid catalog`: backups, and the files that they are kept in."""

import contextlib
import os
import secrets
from pathlib import Path

import click
import msgspec

from medoid.api.operations import DEFAULT_KEEP, MOST_BACKUPS, HeldBackups, Restored, some_of
from medoid.catalog.backups import Backup, decode
from medoid.cli import options
from medoid.cli.display import clock, print_json, print_table
from medoid.client.discovery import connect
from medoid.client.transport import path_of
from medoid.errors import BadRequest, Conflict, NotFound, Unavailable
from medoid.storage.private import locked, write_private

_BACKUPS = "/v1/catalog/backups"
_UNFENCED = (
    "Stop the lost catalog's etcd members and coordinators for good. On machines that are out of reach, they "
    "could acknowledge writes that this catalog never sees"
)
_STOPPED = click.option(
    "--stopped",
    is_flag=True,
    help="You have stopped the lost catalog's etcd members and coordinators for good. This is needed if so "
    "many of its machines are away that it could take writes on them.",
)


@click.group()
def catalog() -> None:
    """Back up or restore the catalog, which says what the nodes' files are."""


@catalog.command()
@click.argument("file", type=click.Path(dir_okay=False, path_type=Path))
@click.option(
    "--keep",
    type=click.IntRange(1, MOST_BACKUPS),
    default=DEFAULT_KEEP,
    show_default=True,
    help="It stays usable until this many later backups have been saved.",
)
def backup(file: Path, keep: int) -> None:
    """Write the collections, snapshots and tokens to FILE. The nodes keep the files that it points to.

    An earlier backup in FILE moves to FILE.ID for as long as it is usable.
    """
    file = Path(os.path.realpath(file))  # a rename would replace a link, and leave what it points to
    if not os.access(file.parent, os.W_OK) or (file.exists() and not file.is_file()):
        raise BadRequest(f"cannot write a backup to {file}")
    cluster = connect()
    _earlier_backup(file, cluster.call("GET", _BACKUPS, HeldBackups).catalog)
    content = cluster.request("POST", _BACKUPS, body=msgspec.json.encode({"keep": keep})).data
    made = decode(content)
    with locked(file.parent):
        if earlier := _earlier_backup(file, made.time.catalog):
            write_private(_aside(file, earlier), file.read_bytes())
        write_private(file, content)
        held = cluster.call("POST", path_of("catalog", "backups", made.id, "saved"), HeldBackups)
        _remove_unusable(file, held)
    if not any(each.whole for each in held.backups if each.id == made.id):
        raise Unavailable(
            f"wrote {file}, but some of its files are on no running node: see `medoid status`. "
            "The earlier backups are all kept"
        )
    click.echo(f"Wrote {file}")


@catalog.command("list")
@options.as_json
def list_backups(as_json: bool) -> None:
    """List the backups that the nodes keep files for, oldest first, and a lost catalog's automatic ones."""
    held = connect().call("GET", _BACKUPS, HeldBackups, query={"lost": True})
    if as_json:
        return print_json(held)
    word = {True: "yes", False: "no"}
    print_table(
        ("backup", "saved", "whole", "later backups until released", "automatic"),
        ((b.id, word[b.saved], word[b.whole], b.left, word[b.automatic]) for b in held.backups),
    )
    if held.lost:
        click.echo("\nTo restore one of these: medoid catalog restore --id BACKUP")
        print_table(
            ("backup", "lost catalog", "made"), ((b.id, b.catalog, clock(b.created)) for b in held.lost)
        )


@catalog.command()
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path), required=False)
@click.option("--latest", is_flag=True, help="In place of FILE, the lost catalog's last automatic backup.")
@click.option("--id", "backup_id", metavar="BACKUP", help="Or another, as `medoid catalog list` shows it.")
@click.option("--with-tokens", is_flag=True, help="Restore the tokens too. Revoked ones stay revoked.")
@click.option(
    "--skip-lost",
    is_flag=True,
    help="Go on without lost files and absent machines. Purged rows and revoked rights may then be back.",
)
@_STOPPED
def restore(
    file: Path | None, latest: bool, backup_id: str | None, with_tokens: bool, skip_lost: bool, stopped: bool
) -> None:
    """Fill a new, empty catalog from FILE. Whatever was written after the backup is left out."""
    if [bool(file), latest, bool(backup_id)].count(True) != 1:
        raise BadRequest("give one of FILE, --latest and --id")
    content = file.read_bytes() if file else _automatic_backup(backup_id)
    query = {"with_tokens": with_tokens, "skip_lost": skip_lost, "request_id": secrets.token_hex(8)}
    query |= {"stopped": True} if stopped else {}
    reply = connect().request("POST", "/v1/catalog/restore", query=query, body=content)
    done = msgspec.json.decode(reply.data, type=Restored)
    click.echo(f"Restored {len(done.collections)} collections as they were at {clock(done.created)}")
    if done.earlier:
        click.echo("An earlier run had done that, and this one changed nothing")
    if done.lost:
        click.echo(f"Left out: {', '.join(done.lost)}")
    if done.purge_again:
        click.echo(
            f"Purges that were unfinished do not go on. Ask again for any of: {', '.join(done.purge_again)}"
        )
    if done.absent_nodes:
        click.echo(
            f"Not back yet: {some_of(done.absent_nodes)}. Purges wait until they are, or until "
            "`medoid nodes remove NAME`"
        )
    if not done.fenced:
        click.echo(_UNFENCED)
    if not with_tokens:
        click.echo("Teams need new tokens: medoid token create")


@catalog.command()
@click.option("--automatic", is_flag=True, help="Only for those that the cluster has made by itself.")
def release(automatic: bool) -> None:
    """Stop keeping files for backups. The backups made so far soon become unusable.

    Without --automatic, it also gives up a recovery location that no coordinator finds.
    """
    cluster = connect()
    held = cluster.call("GET", _BACKUPS, HeldBackups).backups
    through = held[-1].id if held else "none"  # so that a late request spares those made since
    cluster.request("DELETE", _BACKUPS, query={"through": through, "automatic": automatic or None})
    click.echo(f"No files are kept for {'automatic ' * automatic}backups now")


@catalog.command()
@click.argument("name")
@_STOPPED
def abandon(name: str, stopped: bool) -> None:
    """Delete the files of a lost catalog, which `status` names. Its backups become useless."""
    message = {"catalog": name, **({"stopped": True} if stopped else {})}
    done = connect().call("POST", "/v1/catalog/abandon", message=message)
    click.echo(f"The nodes will delete the files of catalog {name}")
    if left := done and done["left"]:
        click.echo(
            f"Any automatic backups of it stay in {left}, which is not mounted, or was written with "
            "other credentials. Delete them there, unless another cluster still runs that catalog"
        )
    click.echo(_UNFENCED)


def _automatic_backup(backup_id: str | None) -> bytes:
    cluster = connect()
    if backup_id is None:
        held = cluster.call("GET", _BACKUPS, HeldBackups, query={"lost": True})
        lost = held.lost
        if len(catalogs := sorted({each.catalog for each in lost})) > 1:
            raise Conflict(f"{some_of(catalogs)} are all lost: choose from `medoid catalog list` with --id")
        if not lost and any(each.restored for each in held.backups):
            raise Conflict("a backup has been restored into this catalog already, and nothing was changed")
        if not lost:
            raise NotFound(
                "the recovery location has no automatic backup of a lost catalog with rows on the running "
                "nodes: start every node, and the coordinators with the lost catalog's --recovery"
            )
        backup_id = lost[-1].id
    return cluster.request("GET", path_of("catalog", "backups", backup_id)).data


def _earlier_backup(file: Path, catalog: str) -> Backup | None:
    """Refuses a file that holds anything but a backup of this catalog."""
    if not file.exists() or not file.stat().st_size:
        return None
    try:
        earlier = decode(file.read_bytes())
    except BadRequest as error:
        raise Conflict(f"{file} is left as it is, so move it or name another file: {error}") from None
    if earlier.time.catalog != catalog:
        raise Conflict(
            f"{file} is a backup of another catalog, {earlier.time.catalog}, and is left as it is. If that "
            f"one was lost, run `medoid catalog restore {file}`; if not, name another file"
        )
    return earlier


def _aside(file: Path, earlier: Backup) -> Path:
    return file.with_name(f"{file.name}.{earlier.id}")


def _remove_unusable(file: Path, held: HeldBackups) -> None:
    if any(each.restored for each in held.backups):
        return  # the files of every backup from before the restore are still there
    usable = {each.id for each in held.backups}
    for path in file.parent.iterdir():
        if path.name.startswith(f"{file.name}."):
            with contextlib.suppress(Conflict, OSError):
                earlier = _earlier_backup(path, held.catalog)
                if earlier and earlier.id not in usable and path == _aside(file, earlier):
                    path.unlink()
