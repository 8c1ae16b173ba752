"""The `medoid` command: its list of commands, and how it ends."""

import contextlib
import importlib
import io
import os
import sys

import click

from medoid.cli.no_pandas import keep_pandas_out
from medoid.cli.options import refuse_repeats
from medoid.errors import BadRequest, Error, Unavailable, without_credentials

# name: (where it is in medoid.cli, summary). Only the module of the command that runs is imported.
USER_COMMANDS = {
    "import": ("importing:import_", "Load files of embeddings into a collection."),
    "imports": ("importing:imports", "List or abandon unfinished imports."),
    "export": ("importing:export", "Write a snapshot's rows as Parquet files."),
    "transfers": ("transfers:transfers", "List, wait for or cancel imports and exports by the nodes."),
    "snapshot": ("collections:snapshot", "Create, list or delete snapshots."),
    "select": ("selecting:select", "Pick the k most representative points."),
    "score": ("selecting:score", "Compute the exact value of any subset."),
    "dedup": ("verdicts:dedup", "Drop near copies."),
    "downsample": ("verdicts:downsample", "Keep a large share of the points."),
    "match": ("verdicts:match", "Find the rows that are, or are not, near some others."),
    "report": ("jobs:report", "Write a job's result as one HTML page."),
    "jobs": ("jobs:jobs", "List, show or cancel jobs, or fetch a result."),
    "describe": ("collections:describe", "Show a collection's rows and attributes."),
    "delete": ("collections:delete", "Delete points by ID."),
    "collection": ("collections:collection", "List, copy or drop collections."),
}
OPERATOR_COMMANDS = {
    "up": ("local:up", "Start a cluster on this box, or restart what is dead."),
    "down": ("local:down", "Stop the cluster on this box, and keep its data."),
    "run": ("running:run", "Under srun: a cluster for as long as one command takes."),
    "status": ("status:status", "Show what is up, and name what is wrong."),
    "top": ("top:top", "Show the jobs, teams, queues and machines, now."),
    "usage": ("usage:usage", "Show each team's jobs, CPU seconds and bytes."),
    "token": ("admin:token", "Create, list or revoke teams' tokens."),
    "team": ("teams:team", "Set or list teams' shares of the cores and the disks."),
    "locations": ("transfers:locations", "Allow the nodes to read or write files for a team."),
    "nodes": ("admin:nodes", "List, drain or remove nodes."),
    "catalog": ("backups:catalog", "Back up or restore the catalog."),
    "certs": ("foreground:certs", "Make credentials for a cluster of many machines."),
    "etcd": ("foreground:etcd", "Run an etcd member in the foreground."),
    "coordinator": ("foreground:coordinator", "Run a coordinator in the foreground."),
    "node": ("foreground:node", "Run this machine's nodes in the foreground."),
}

_INTERRUPTED = 130
_PIPE_CLOSED = 141


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return [*USER_COMMANDS, *OPERATOR_COMMANDS]

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        entry = (USER_COMMANDS | OPERATOR_COMMANDS).get(cmd_name)
        if entry is None:
            return None
        module, name = entry[0].split(":")
        return getattr(importlib.import_module(f"medoid.cli.{module}"), name)

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        for title, commands in (("Commands", USER_COMMANDS), ("Running a cluster", OPERATOR_COMMANDS)):
            with formatter.section(title):
                formatter.write_dl([(name, summary) for name, (_, summary) in commands.items()])


def _print_version(context: click.Context, _: click.Parameter, asked: bool) -> None:
    if asked:
        from importlib.metadata import version

        from medoid.catalog import records
        from medoid.jobs.plan import ALGORITHM_VERSION
        from medoid.storage import container

        stored = max(records.FORMAT, container.FORMAT)
        click.echo(f"medoid, version {version('medoid')} (algorithm {ALGORITHM_VERSION}, format {stored})")
        context.exit()


@click.group(
    cls=_LazyGroup, context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 110}
)
@click.option(
    "--version",
    is_flag=True,
    is_eager=True,
    expose_value=False,
    callback=_print_version,
    help="Show the release, the algorithm's version and the latest format of stored data.",
)
def medoid() -> None:
    """Pick the k points that best represent a collection of embeddings.

    Commands find a local cluster in MEDOID_DIR (default ./.medoid), and any other through MEDOID_URL and
    MEDOID_TOKEN. Exit 2 is a bad request or bad input; exit 3 is "cannot be done now".
    """


def main() -> None:
    keep_pandas_out()
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # its idle pool would spin on every core
    if sys.stdout is None:  # closed from the start, as by `>&-`
        sys.stdout = _pipe_without_reader()
    if isinstance(raw := getattr(sys.stdout, "buffer", None), io.RawIOBase):
        # With PYTHONUNBUFFERED, a write may take only some of its bytes and say nothing.
        sys.stdout = io.TextIOWrapper(
            io.BufferedWriter(raw), sys.stdout.encoding, sys.stdout.errors, line_buffering=True
        )
    code = run(sys.argv[1:])
    if code == _INTERRUPTED:
        os._exit(code)  # an ordinary exit would wait for threads that are still sending
    sys.exit(code)


def _pipe_without_reader() -> io.TextIOWrapper:
    lowest, writer = os.pipe()
    os.dup2(writer, lowest, inheritable=False)  # which closes the reader, and keeps files off stdout's number
    os.close(writer)
    return open(lowest, "w", encoding="utf-8")


def run(arguments: list[str]) -> int:
    """Run one command and return its exit code. Whatever goes wrong becomes one plain message."""
    try:
        refuse_repeats(medoid, arguments)
        with medoid.make_context("medoid", arguments) as context:
            medoid.invoke(context)
        sys.stdout.flush()
    except click.exceptions.Exit as stop:
        return stop.exit_code
    except click.exceptions.NoArgsIsHelpError as error:
        error.show()
        return error.exit_code
    except click.ClickException as error:
        return _fail(error.format_message(), error.exit_code)
    except (KeyboardInterrupt, click.Abort) as error:
        return _fail("; ".join(["interrupted", *getattr(error, "__notes__", ())]), _INTERRUPTED)
    except BrokenPipeError:
        _discard_output()
        return _PIPE_CLOSED
    except Error as error:
        return _fail("; ".join([str(error), *getattr(error, "__notes__", ())]), error.exit_code)
    except OSError as error:
        _discard_output()
        return _fail(str(error), BadRequest.exit_code)
    except MemoryError:
        return _fail("this machine ran out of memory", Unavailable.exit_code)
    except Exception as error:
        if os.environ.get("MEDOID_TRACEBACK"):
            raise
        return _fail(f"internal error: {error!r} (MEDOID_TRACEBACK=1 shows where)", Error.exit_code)
    return 0


def _fail(message: str, code: int) -> int:
    with contextlib.suppress(OSError):
        click.echo(f"medoid: {without_credentials(message)}", err=True)
    return code


def _discard_output() -> None:
    """If stdout cannot be written, Python would fail on it once more as it exits."""
    try:
        sys.stdout.flush()
    except OSError:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
