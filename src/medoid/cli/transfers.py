"""`medoid locations` and `medoid transfers`."""

import click

from medoid.api.transfers import TransferInfo
from medoid.cli import options
from medoid.cli.display import clock, counted, list_skipped, print_json, print_table
from medoid.cli.importing import row_progress
from medoid.client.client import Client
from medoid.client.importer import Imported

_URLS = click.argument("urls", nargs=-1, required=True, metavar="URL...")
_TEAM = click.option("--team", required=True, help="The cluster's secret is team `admin`.")


@click.group()
def locations() -> None:
    """Allow, list or revoke the places where the nodes read and write files for a team."""


@locations.command()
@_URLS
@_TEAM
@click.option("--write", is_flag=True, help="Let them write exports there too.")
def allow(urls: tuple[str, ...], team: str, write: bool) -> None:
    """Let the nodes read all that is under a URL, such as s3://bucket/prefix or file:///shared/folder.

    They use their own credentials, and a folder must be the same on all of them.
    """
    for each in Client().allow_location(*urls, team=team, write=write):
        click.echo(f"The nodes may {'read and write' if write else 'read'} {each.url} for {team}")


@locations.command("list")
@options.as_json
def list_locations(as_json: bool) -> None:
    """List your team's locations, or as an admin every team's."""
    found = Client().locations()
    if as_json:
        return print_json(found)
    print_table(("team", "access", "URL"), ((e.team, "write" if e.write else "read", e.url) for e in found))


@locations.command()
@_URLS
@_TEAM
def revoke(urls: tuple[str, ...], team: str) -> None:
    """Take a location from a team. Its transfers that need it stop."""
    for each in Client().revoke_location(*urls, team=team):
        click.echo(f"Revoked {each.url} for {team}")


@click.group()
def transfers() -> None:
    """List, wait for or cancel the imports and exports that the nodes carry out."""


@transfers.command("list")
@options.as_json
def list_transfers(as_json: bool) -> None:
    """List those that run, or have ended in the last day."""
    found = Client().transfers()
    if as_json:
        return print_json(found)
    print_table(
        ("transfer", "kind", "collection", "started", "state", "rows", "of"),
        (
            (t.transfer, t.kind, t.collection, clock(t.started), t.state, t.rows, t.expected_rows)
            for t in found
        ),
    )


@transfers.command()
@click.argument("transfer")
@options.as_json
def wait(transfer: str, as_json: bool) -> None:
    """Show a transfer's progress until it ends. Ctrl-C leaves it running."""
    with row_progress() as progress:
        info = Client().transfer(transfer).wait(progress)
    list_skipped(Imported.by_nodes(info).skipped)
    print_json(info) if as_json else click.echo(_summary(info))


@transfers.command()
@click.argument("transfer")
def cancel(transfer: str) -> None:
    """Stop a transfer. What it has written stays, and the same command resumes it."""
    click.echo(_summary(Client().transfer(transfer).cancel()))


def _summary(info: TransferInfo) -> str:
    return (
        f"{info.kind} {info.transfer} of {info.collection}: {info.state}, after {counted(info.rows, 'row')}"
    )
