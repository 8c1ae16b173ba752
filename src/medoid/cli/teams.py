"""`medoid team`."""

import click

from medoid.api.teams import LEAST_SHARE, MOST_SHARE, TeamInfo
from medoid.cli import options
from medoid.cli.display import print_json, print_table
from medoid.cli.settings import Size
from medoid.client.discovery import connect


@click.group()
def team() -> None:
    """Set or list teams' shares of the cores, and their room on the disks."""


@team.command("set")
@click.argument("name", metavar="TEAM")
@click.option(
    "--share",
    type=click.FloatRange(LEAST_SHARE, MOST_SHARE),
    metavar="N",
    help="Its weight beside other teams whose jobs are about as large.  [default: 1]",
)
@click.option("--disk", metavar="SIZE", help="The most that it may keep, with every copy; or 'none'.")
def set_team(name: str, share: float | None, disk: str | None) -> None:
    """Change what the options name, and leave the rest."""
    changes: dict[str, object] = {} if share is None else {"share": share}
    if disk is not None:
        changes["disk"] = None if disk == "none" else Size().convert(disk, None, None)
    if not changes:
        raise click.UsageError("give --share, --disk or both")
    _print([connect().call("POST", "/v1/teams", TeamInfo, {"team": name, **changes})])


@team.command("list")
@options.as_json
def list_teams(as_json: bool) -> None:
    """List the teams for which something is set."""
    teams = connect().call("GET", "/v1/teams", list[TeamInfo])
    (print_json if as_json else _print)(teams)


def _print(teams: list[TeamInfo]) -> None:
    rows = ((t.team, f"{t.share:g}", f"{t.disk / 2**30:,.3f}" if t.disk else "-") for t in teams)
    print_table(("team", "share", "disk GiB"), rows)
