"""`medoid top`."""

from collections.abc import Sequence

import click

from medoid.api.top import JobNow, Machine, Top
from medoid.cli import options
from medoid.cli.display import note, print_json, print_table
from medoid.client.discovery import connect

_MOST = 20  # rows of a table


@click.command()
@options.as_json
def top(as_json: bool) -> None:
    """Show the jobs, teams, queues and machines, now."""
    now = connect().call("GET", "/v1/top", Top)
    print_json(now) if as_json else show(now)


def show(now: Top) -> None:
    jobs = "job", "team", "kind", "collection", "seconds", "CPU s", "stage", "tasks done", "waits for"
    _table(jobs, list(map(_job, now.jobs)), "Jobs")
    teams = sorted(now.teams, key=lambda each: (-each.running, -each.jobs))
    _table(
        ("team", "share", "jobs", "tasks running", "waiting"),
        [(each.team, f"{each.share:g}", each.jobs, each.running, each.waiting) for each in teams],
        "\nTeams",
    )
    _table(
        ("coordinator", "state", "jobs", "not admitted", "unfinished tasks"),
        [
            (each.coordinator, _state(each.up), each.jobs, each.jobs_waiting, each.tasks)
            for each in now.queues
        ],
        "\nQueues",
    )
    machines = sorted(now.machines, key=lambda each: (each.up, -(each.waiting or 0), -(each.busy_cpus or 0)))
    _table(
        ("machine", "state", "cores", "CPU", "memory", "fullest disk", "tasks running", "waiting"),
        list(map(_machine, machines)),
        "\nMachines",
    )
    for problem in now.problems:
        note(f"This may be incomplete, since {problem}")


def _table(headings: Sequence[str], rows: Sequence[Sequence[object]], title: str) -> None:
    click.echo(f"{title}: {len(rows):,}" + f" (the first {_MOST}; --json has all)" * (len(rows) > _MOST))
    if rows:
        print_table(headings, rows[:_MOST])


def _job(job: JobNow) -> list[object]:
    times = (None if each is None else f"{each:,.1f}" for each in (job.seconds, job.cpu_seconds))
    done = job.stage and f"{job.done:,} of {job.tasks:,}"
    return [job.job, job.team, job.kind, job.collection, *times, job.stage, done, job.waiting_for]


def _machine(machine: Machine) -> list[object]:
    cpu = machine.cpus and (machine.busy_cpus or 0) / machine.cpus
    memory = machine.memory and 1 - (machine.memory_available or 0) / machine.memory
    disk = max((1 - each.free / each.size for each in machine.disks if each.size), default=None)
    used = (None if part is None else f"{part:.0%}" for part in (cpu, memory, disk))
    state = _state(machine.up) + ", compute-only" * machine.compute_only
    return [machine.machine, state, machine.cores, *used, machine.running, machine.waiting]


def _state(is_up: bool) -> str:
    return "up" if is_up else "silent"
