"""`medoid jobs` and `medoid report`."""

import itertools
import os
import shlex
import zlib
from typing import Any

import click
import msgspec

from medoid.api.jobs import JobInfo
from medoid.api.results import list_size
from medoid.cli import options, verdicts
from medoid.cli.display import RoundProgress, clock, harmless, print_json, print_table
from medoid.cli.results import Destinations, listing
from medoid.client import writers
from medoid.client.client import Client
from medoid.client.job import Job
from medoid.client.result import Result
from medoid.errors import BadRequest
from medoid.jobs.request import DEFAULT_CAPACITY, DEFAULT_ROUTING, Request, is_picking, spelled

_JOB = click.argument("job_id", metavar="JOB")
_USUAL = msgspec.to_builtins(Request(routing=DEFAULT_ROUTING, merge_capacity=DEFAULT_CAPACITY))
_LONGEST_OPTION = 60


@click.group()
def jobs() -> None:
    """List, show, cancel, keep or delete jobs, or fetch a result."""


@jobs.command("list")
@click.option("--kept", is_flag=True, help="Only those that are kept.")
@options.as_json
def list_jobs(kept: bool, as_json: bool) -> None:
    """List recent jobs, newest first."""
    infos = Client().jobs(kept=kept)
    if as_json:
        return print_json(infos)
    print_table(
        ("job", "state", "kind", "snapshot", "k", "team", "submitted", "seconds", "options"),
        (
            (
                info.job,
                ("kept" if info.kept else info.state) + ("" if info.repeatable else ", no longer repeatable"),
                info.kind,
                f"{info.collection}@{info.snapshot}",
                info.request.k or None,
                info.team,
                clock(info.submitted),
                f"{info.seconds:.1f}",
                _options(info) or None,
            )
            for info in infos
        ),
    )


def _spelled(info: JobInfo) -> dict[str, Any]:
    fields = spelled(info.request)
    if info.options:
        fields = info.options | {name: fields[name] for name in ("seed", "where")}
    for role, reads in itertools.groupby(info.reads or (), lambda each: each.role):
        fields[role] = ",".join(f"{each.collection}@{each.snapshot}" for each in reads)
    return fields | {"given_where": info.given_where or None, "save_as": info.save_as or None}


def _options(info: JobInfo) -> str:
    """Those that are not the defaults. A digest tells long values, and lists of one size, apart."""
    words = []
    for name, value in _spelled(info).items():
        if name != "k" and value is not None and value != _USUAL.get(name):
            text = ",".join(value) if name == "columns" else str(value)
            text = text if shlex.quote(text) == text else f'"{text}"'  # a filter has single quotes of its own
            if len(text) > _LONGEST_OPTION:
                text = f"{text[:_LONGEST_OPTION]}...#{zlib.crc32(text.encode()):08x}"
            words.append(f"{name}={text}")
    words += [f"{name}={list_size(digest)}#{digest[-6:]}" for name, digest in info.lists.items()]
    return " ".join(words)


@jobs.command()
@_JOB
@options.as_json
def show(job_id: str, as_json: bool) -> None:
    """Show a job's request, state and stages."""
    job = Client().job(job_id)
    if job.info.state == "done":
        job.wait()  # for the trace
    info = job.info
    if as_json:
        return print_json(info)
    facts = {
        "job": info.job,
        "state": info.state,
        "kept": info.kept and "until it is deleted",
        "repeatable": not info.repeatable and "no longer: its snapshot is gone, or files were lost",
        "reason": info.failure and info.failure.error,
        "waiting for": info.waiting_for,
        "team": info.team,
        "snapshot": f"{info.collection}@{info.snapshot}",
        "submitted": clock(info.submitted),
        "seconds": f"{info.seconds:.2f}",
        **_spelled(info),
        "columns": ", ".join(info.request.columns) or None,
        **info.lists,
    }
    for name, value in facts.items():
        if value is not None and value is not False:
            click.echo(f"{name:<15} {harmless(value)}")
    click.echo()
    print_table(
        ("round", "stage", "tasks", "done", "cached", "retries", "seconds", "bytes moved"),
        (
            (s.round, s.name, s.tasks, s.done, s.cached, s.retries, f"{s.seconds:.2f}", s.bytes_moved)
            for s in info.trace
        ),
    )


@jobs.command()
@_JOB
def cancel(job_id: str) -> None:
    """Stop a job. One that has ended stays as it is."""
    click.echo(f"job {job_id} is {Client().job(job_id).cancel().state}")


@jobs.command()
@_JOB
def keep(job_id: str) -> None:
    """Keep a job's result and its snapshot, in backups too, until `jobs delete`."""
    info = Client().job(job_id).keep()
    click.echo(f"job {job_id} is kept, with {info.collection}@{info.snapshot}")


@jobs.command()
@_JOB
def delete(job_id: str) -> None:
    """Delete a job that has ended, kept or not, with its result."""
    Client().job(job_id).delete()
    click.echo(f"deleted job {job_id}")


@jobs.command()
@_JOB
@click.option(
    "--columns", metavar="A,B", callback=options.names, help="Other attributes than the job's, or `vector`."
)
@options.results
def result(job_id: str, columns: list[str] | None, **values: Any) -> None:
    """Wait for a job, then print or write its result as `select` does."""
    destinations = Destinations.take_from(values)
    job = Client().job(job_id)
    if job.info.options:
        if columns is not None or destinations.assignments or destinations.report:
            raise BadRequest(f"the result of a {job.info.kind} job takes only --out and --json")
        return verdicts.deliver(_wait(job), destinations.out, destinations.as_json)
    own = list(job.info.request.columns)
    wanted = destinations.columns(own if columns is None else columns)
    found = _wait(job, None if wanted == own else wanted)
    destinations.deliver(
        found, job.assignments, listing(own if columns is None else columns, is_picking(job.info.request))
    )


@click.command()
@click.argument("source", metavar="JOB|FILE.parquet")
@click.option("--out", metavar="FILE", help="Default: JOB.html or FILE.html.")
@options.report
def report(source: str, out: str | None, **columns: Any) -> None:
    """Write a result as one HTML page, and print its path.

    A file that `select --out FILE.parquet` wrote needs no cluster, but has only the job's --columns.
    """
    is_file = "." in source or os.sep in source  # no job's ID has either
    if out is None:
        out = f"{os.path.splitext(source)[0]}.html"
    if is_file and writers.resolved(out) == writers.resolved(source):
        raise BadRequest(f"{out} is also the input, which writing it would destroy")
    writers.check_writable(out)
    if is_file:
        Result.read(source).write_report(out, **columns, near=[source])
    else:
        job = Client().job(source)
        result = _wait(job)
        (job if options.chosen(columns) or job.info.options else result).write_report(out, **columns)
    click.echo(out)


def _wait(job: Job, columns: list[str] | None = None) -> Any:
    with RoundProgress() as progress:
        return job.wait(progress=progress.show_job if job.info.state == "running" else None, columns=columns)
