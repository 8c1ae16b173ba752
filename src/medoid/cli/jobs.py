"""`medoid jobs` and `medoid report`."""

import os
from typing import Any

import click
import msgspec

from medoid.cli import options
from medoid.cli.display import RoundProgress, clock, harmless, print_json, print_table
from medoid.cli.results import Destinations
from medoid.client import writers
from medoid.client.client import Client
from medoid.client.job import Job
from medoid.client.result import Result
from medoid.errors import BadRequest

_JOB = click.argument("job_id", metavar="JOB")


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
        ("job", "state", "kind", "snapshot", "k", "team", "submitted", "seconds"),
        (
            (
                info.job,
                "kept, no longer repeatable" if not info.repeatable else "kept" if info.kept else info.state,
                info.kind,
                f"{info.collection}@{info.snapshot}",
                info.request.k or None,
                info.team,
                clock(info.submitted),
                f"{info.seconds:.1f}",
            )
            for info in infos
        ),
    )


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
        "repeatable": not info.repeatable and "no longer: a purge has retired its snapshot",
        "reason": info.failure and info.failure.error,
        "waiting for": info.waiting_for,
        "team": info.team,
        "snapshot": f"{info.collection}@{info.snapshot}",
        "submitted": clock(info.submitted),
        "seconds": f"{info.seconds:.2f}",
        **msgspec.to_builtins(info.request),
        "columns": ", ".join(info.request.columns) or None,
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
@options.results
def result(job_id: str, **values: Any) -> None:
    """Wait for a job, then print or write its result as `select` does."""
    destinations = Destinations.take_from(values)
    job = Client().job(job_id)
    destinations.deliver(_wait(job), job.assignments, list_picks=job.info.kind == "select")


@click.command()
@click.argument("source", metavar="JOB|FILE.parquet")
@click.option("--out", metavar="FILE", help="Default: JOB.html or FILE.html.")
@click.option("--image-column", metavar="C", help="Show pictures, whose URLs or paths are in this column.")
@click.option("--group-column", metavar="C", help="Show its groups' shares. Default: the job's --columns.")
def report(source: str, out: str | None, **columns: str | None) -> None:
    """Write a result as one HTML page, and print its path.

    A file that `select --out FILE.parquet` wrote needs no cluster, but has only the job's --columns.
    """
    is_file = "." in source or os.sep in source  # no job's ID has either
    if out is None:
        out = f"{os.path.splitext(source)[0]}.html"
    if os.path.realpath(out) == os.path.realpath(source) and is_file:
        raise BadRequest(f"{out} is also the input, which writing it would destroy")
    writers.check_writable(out)
    if is_file:
        Result.read(source).write_report(out, **columns)
    else:
        job = Client().job(source)
        result = _wait(job)
        (job if options.chosen(columns) else result).write_report(out, **columns)
    click.echo(out)


def _wait(job: Job) -> Result:
    with RoundProgress() as progress:
        return job.wait(progress=progress.show_job if job.info.state == "running" else None)
