"""`medoid usage`."""

import click

from medoid.api.usage import DAYS, TeamUsage
from medoid.cli import options
from medoid.cli.display import print_json, print_table
from medoid.client.discovery import connect


@click.command()
@click.option(
    "--since",
    type=click.FloatRange(min=0),
    default=DAYS,
    show_default=True,
    metavar="DAYS",
    help="Count from the start of the day, in UTC, that was so many days ago.",
)
@options.as_json
def usage(since: float, as_json: bool) -> None:
    """Show each team's jobs, CPU seconds and bytes."""
    teams = connect().call("GET", "/v1/usage", list[TeamUsage], query={"since": since})
    if as_json:
        return print_json(teams)
    headings = "team", "jobs", "failed", "CPU s", "waited s", "moved MB", "received MB", "stored MB"
    print_table(headings, map(_row, teams))


def _row(used: TeamUsage) -> list[object]:
    megabytes = (size / 1e6 for size in (used.bytes_moved, used.bytes_received, used.bytes_stored))
    figures = used.cpu_seconds, used.wait_seconds, *megabytes
    return [used.team, used.jobs, used.failed_jobs, *(f"{figure:,.1f}" for figure in figures)]
