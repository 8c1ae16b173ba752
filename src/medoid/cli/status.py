"""`medoid status`: what is up, and what is wrong."""

import contextlib
import os
from collections import defaultdict

import click
import msgspec

from medoid.api.operations import Process, Status, some_of
from medoid.cli.launcher import pids
from medoid.client.discovery import connect
from medoid.client.layout import Home, Layout
from medoid.client.status import WAIT, ask, unreachable, until_healthy
from medoid.errors import BadRequest, Unavailable

_PLURALS = {
    "etcd": "etcd members",
    "spare": "etcd spares",
    "coordinator": "coordinators",
    "node": "nodes",
    "compute": "compute-only nodes",
}


@click.command()
@click.option("--json", "as_json", is_flag=True, help="Print everything, each process included, as JSON.")
@click.option("--wait", is_flag=True, help="Return once the cluster is healthy.")
@click.option("--safe", is_flag=True, help="Processes may be down, if all data is safe without them.")
@click.option(
    "--nodes", type=click.IntRange(min=1), metavar="N", help="It is not healthy until N nodes have joined."
)
@click.option(
    "--timeout", type=click.FloatRange(min=0), metavar="SECONDS", help=f"For --wait.  [default: {WAIT:.0f}]"
)
def status(as_json: bool, wait: bool, safe: bool, nodes: int | None, timeout: float | None) -> None:
    """Show what is up, and name what is wrong. Exit 3 if the cluster is not healthy."""
    if timeout is not None and not wait:
        raise BadRequest("--timeout goes with --wait")
    seconds = WAIT if timeout is None else timeout
    found = until_healthy(lambda: look(nodes), seconds if wait else 0, safe)
    click.echo(msgspec.json.format(msgspec.json.encode(found)) if as_json else describe(found))
    if not found.is_well(safe):
        raise click.exceptions.Exit(Unavailable.exit_code)


def look(nodes: int | None = None) -> Status:
    home = Home()
    layout = None if os.environ.get("MEDOID_URL") else home.read()
    try:
        if layout and not any(pids.pids_of(home, slot) for slot in layout.of("coordinator")):
            raise Unavailable("no coordinator is running: `medoid up` starts what is dead")
        with contextlib.closing(connect()) as transport:
            found = ask(transport, nodes)
    except Unavailable as error:
        found = unreachable(str(error))
    if layout:
        removed, processes = (
            {each.name for each in found.removed},
            _local_processes(home, layout, found.processes),
        )
        found.processes = [each for each in processes if each.name not in removed]
        found.healthy &= all(process.up or process.compute_only for process in found.processes)
    return found


def _local_processes(home: Home, layout: Layout, seen: list[Process]) -> list[Process]:
    """The processes as this box knows them, which it does even when the cluster cannot answer."""
    by_url = {process.url: process for process in seen}
    seated = {process.url for process in seen if process.role == "etcd" and not process.spare}
    processes = []
    for slot in layout.slots:
        running, process = pids.pids_of(home, slot), by_url.pop(layout.url(slot), None)
        answers = process.up if process else not any(map(pids.is_paused, running))
        processes.append(
            Process(
                name=slot.name,
                role=slot.role,
                machine=slot.machine,
                url=layout.url(slot),
                up=bool(running) and answers,
                draining=bool(process and process.draining),
                spare=slot.role == "etcd" and bool(seated) and layout.url(slot) not in seated,
                compute_only=slot.compute_only,
                pid=running[-1] if running else None,
                data_dir=str(home.data_dir(slot)),
            )
        )
    return [*processes, *by_url.values()]


def describe(found: Status) -> str:
    lines = ["Healthy" if found.healthy else "NOT HEALTHY"]
    if found.needs_person:
        lines.append("  It needs a person.")
    elif not found.healthy:
        lines.append(
            "  It is serving, with all data safe." if found.safe else "  Nothing needs a person yet."
        )
    for role, plural in _PLURALS.items():
        if of_role := [each for each in found.processes if role == _kind(each)]:
            lines.append(f"  {sum(process.up for process in of_role):,} of {len(of_role):,} {plural} up")
    draining = [process.name for process in found.processes if process.draining]
    sections = {
        "Problems": [
            *_outages([each for each in found.processes if not each.compute_only]),
            *dict.fromkeys(found.needs_person + found.problems),
        ],
        "Notes": [*([f"draining: {some_of(draining)}"] if draining else []), *found.notes],
    }
    for title, sentences in sections.items():
        if sentences:
            lines += [f"{title}:", *(f"  - {sentence}" for sentence in sentences)]
    return "\n".join(lines)


def _kind(process: Process) -> str:
    return "spare" if process.spare else "compute" if process.compute_only else process.role


def _outages(processes: list[Process]) -> list[str]:
    """Whole machines are named as machines, so that 125 dead nodes do not fill the screen."""
    by_machine = defaultdict(list)
    for process in processes:
        by_machine[process.machine].append(process)
    dark = [name for name, held in by_machine.items() if len(held) > 1 and not any(each.up for each in held)]
    others = [
        f"{each.name} ({each.machine})" for each in processes if not each.up and each.machine not in dark
    ]
    return [
        f"{what}: {some_of(names)}"
        for what, names in (("machines on which nothing answers", dark), ("not answering", others))
        if names
    ]
