"""`medoid up` and `medoid down`: a cluster on this box."""

from typing import Any

import click

from medoid.cli.launcher import lifecycle
from medoid.cli.launcher.planning import DEFAULT_COORDINATORS, DEFAULT_NODES, Wishes
from medoid.cli.settings import box_options, retention_options, take_retention
from medoid.client.layout import Home


@click.command()
@click.option("--nodes", type=click.IntRange(max=10_000), help=f"[default: {DEFAULT_NODES}]")
@click.option(
    "--compute-nodes",
    type=click.IntRange(0, 10_000),
    help="Nodes that hold no copies. Together they get --cores and --memory once more.  [default: 0]",
)
@click.option(
    "--machines", type=int, help="Deal the processes over this many machine labels.  [default: one a node]"
)
@click.option("--coordinators", type=click.IntRange(1, 100), help=f"[default: {DEFAULT_COORDINATORS}]")
@click.option("--tls/--no-tls", default=None, help="Encrypt even on loopback, as between machines.")
@box_options
@retention_options
@click.option("--timeout", type=click.FloatRange(min=0), default=120, metavar="SECONDS", show_default=True)
def up(timeout: float, **options: Any) -> None:
    """Start a cluster on this box, in the background, and return when it is ready.

    It lives in MEDOID_DIR (default ./.medoid). Run it again to restart what is dead, or with more --nodes or
    --coordinators to add some. Options are remembered, and apply to the processes started from then on.
    """
    home, retention = Home(), take_retention(options)
    layout, started = lifecycle.up(home, Wishes(**options, retention=retention), timeout)
    nodes, coordinators = layout.nodes(compute_only=False), layout.of("coordinator")
    more = f"and {count} compute-only " if (count := len(layout.nodes(compute_only=True))) else ""
    click.echo(
        f"Ready in {home.folder}: {len(nodes)} nodes on {len({node.machine for node in nodes})} machines "
        f"{more}({started} of {len(layout.slots)} processes started now)\n"
        f"Coordinators: {','.join(map(layout.url, coordinators))}"
    )


@click.command()
def down() -> None:
    """Stop the cluster in MEDOID_DIR (default ./.medoid). Its data stays."""
    home = Home()
    stopped = lifecycle.down(home)
    click.echo(f"Stopped {stopped} processes" if stopped else f"Nothing is running in {home.folder}")
