"""`medoid run`: a cluster for as long as one command takes."""

import dataclasses
import os
import shutil
from pathlib import Path
from typing import Any

import click

from medoid.cli import options
from medoid.cli.display import note
from medoid.cli.launcher import slurm
from medoid.cli.settings import box_options
from medoid.errors import BadRequest
from medoid.keeper.program import find_etcd

_FOLDER = click.Path(exists=True, file_okay=False, path_type=Path, resolve_path=True)


@click.command(context_settings={"allow_interspersed_args": False})
@click.argument("words", nargs=-1, required=True, metavar="-- COMMAND...")
@click.option("--scratch", type=_FOLDER, help="Where each machine keeps its copies.  [default: TMPDIR]")
@click.option(
    "--shared",
    type=_FOLDER,
    help="A folder that all machines see.  [default: the current one or, if that is read-only, your home]",
)
@click.option("--interface", metavar="NAME", help="The first machine's network to use, such as ib0.")
@box_options
@click.option(
    "--timeout",
    type=click.FloatRange(min=0),
    default=300,
    metavar="SECONDS",
    show_default=True,
    help="For the tasks to find each other, and again for their nodes to join.",
)
@click.pass_context
def run(context: click.Context, /, words: tuple[str, ...], scratch: Path | None, **values: Any) -> None:
    """Start a cluster on the tasks of an `srun`, run one command on it, and leave nothing behind.

    COMMAND is one of medoid's, or any program, which finds the cluster in its environment. It runs once, on
    the first task, and its output and exit code are passed on. The cluster reads the files of --from.
    """
    from medoid.cli.launcher import run as launcher

    box = options.chosen({name: values.pop(name) for name in ("cores", "memory")})
    task = dataclasses.replace(slurm.Task.of_this_process(), **box)
    if idle := slurm.idle_machines():
        note(f"this uses one machine, and leaves {idle} idle: start it with `srun`")
    root = context.find_root()
    assert isinstance(root.command, click.Group)
    own = root.command.get_command(root, words[0])
    command = [*launcher.MEDOID, *words] if own else list(words)

    def reads_files() -> bool:
        """It refuses what could not run, before a cluster is started for it."""
        if own:
            given = own.make_context(words[0], list(words[1:]), root).params
            return "target" in given and bool(given.get("paths"))
        if not shutil.which(words[0]):
            raise BadRequest(f"{words[0]!r} is neither one of medoid's commands nor a program")
        return False

    def prepare() -> list[str]:
        reads_files()
        find_etcd()
        return command

    if task.tasks == 1 and reads_files():  # one machine is faster in process
        os.execv(command[0], command)
    context.exit(launcher.run(task, launcher.Settings(scratch=str(scratch or ""), **values), prepare))
