"""What `medoid node` calls its nodes. A name goes with its folder, whatever the machine's label becomes."""

import fcntl
import os
import re
import shutil
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from medoid.errors import Conflict
from medoid.storage.private import locked, make_private_folder

_FOLDER = re.compile(r"(.+)-[0-9]+")


def take_names(
    data_dir: Path, count: int, given: str | None, label: str, unique: str, reserve: Callable[[str], bool]
) -> str:
    """How the nodes' names start. Their folders are made, and are this process's until it ends.

    New nodes are named after the `label`. They take the `unique` name if the cluster will not `reserve` that.
    """
    with locked(data_dir):
        prefix = _choose(data_dir, given, label)
        folders = _take(data_dir, prefix, count)
    if given or prefix != label or any(map(_has_files, folders)) or reserve(prefix):
        return prefix
    with locked(data_dir):
        for folder in folders:
            shutil.rmtree(folder)
        _take(data_dir, unique, count)
    return unique


def _choose(data_dir: Path, given: str | None, label: str) -> str:
    found = defaultdict[str, list[Path]](list)
    for folder in sorted(data_dir.iterdir()):
        if (match := _FOLDER.fullmatch(folder.name)) and (folder / "files").is_dir():
            found[match[1]].append(folder)
    if (wanted := given or label) in found:
        return wanted
    idle = [prefix for prefix, folders in found.items() if not any(map(_is_taken, folders))]
    holding = [prefix for prefix in idle if any(map(_has_files, found[prefix]))]
    if not given and len(holding or idle) == 1:
        return (holding or idle)[0]
    if holding:  # they would be left behind, where neither a job nor a purge reaches them
        raise Conflict(
            f"{data_dir} holds the files of {', '.join(found[prefix][0].name for prefix in holding)}, and "
            f"none of {wanted}-0. Serve them with --name {holding[0]}. To change a name, rename its folders, "
            "and `medoid nodes remove` the old name once `medoid status` misses no copies"
        )
    return wanted


def _has_files(folder: Path) -> bool:
    return any((folder / "files").iterdir())


def _take(data_dir: Path, prefix: str, count: int) -> list[Path]:
    folders = [data_dir / f"{prefix}-{number}" for number in range(count)]
    for folder in folders:
        make_private_folder(folder)
        if _lock(folder) is None:
            raise Conflict(f"another `medoid node` serves {folder}: give this one its own --data-dir")
        make_private_folder(folder / "files")
    return folders


def _is_taken(folder: Path) -> bool:
    if (descriptor := _lock(folder)) is not None:
        os.close(descriptor)
    return descriptor is None


def _lock(folder: Path) -> int | None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        return None
    return descriptor
