"""What `medoid node` calls its nodes. A name goes with its folder, whatever the machine's label becomes."""

import fcntl
import itertools
import logging
import os
import re
import shutil
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from medoid.errors import Conflict
from medoid.storage.private import locked, make_private_folder

log = logging.getLogger(__name__)

_FOLDER = re.compile(r"(.+)-[0-9]+")


class Folders:
    """The nodes' folders, which are this process's and its children's until they end."""

    def __init__(self, data_dir: Path, prefix: str, count: int) -> None:
        self.prefix = prefix
        self.paths = [data_dir / f"{prefix}-{number}" for number in range(count)]
        self._held = list(map(_take, self.paths))

    def is_empty(self, number: int) -> bool:
        return not any(self.paths[number].glob("files/*"))

    def await_return(self, number: int) -> None:
        """A deleted folder is an emptied disk. One that is moved or unmounted still has the node's files."""
        path, held = self.paths[number], self._held[number]
        for turn in itertools.count():
            if not os.fstat(held).st_nlink:
                return make_private_folder(path)
            if path.exists() and os.path.samestat(path.stat(), os.fstat(held)):
                return
            if not turn:
                log.error("%s has been moved or unmounted: put it back, or restart `medoid node`", path)
            time.sleep(1)


def take_folders(
    data_dir: Path, count: int, given: str | None, label: str, reserve: Callable[[], str]
) -> Folders:
    """New nodes are named after the `label`, unless `reserve` gives another name."""
    with locked(data_dir):
        prefix = _choose(data_dir, given, label)
        folders = Folders(data_dir, prefix, max(count, _needed(data_dir, prefix)))
    if given or folders.prefix != label or any(map(_has_files, folders.paths)):
        return folders
    if (prefix := reserve()) == label:
        return folders
    with locked(data_dir):
        for folder in folders.paths:
            shutil.rmtree(folder)
        return Folders(data_dir, prefix, count)


def refuse_unserved_files(data_dir: Path) -> None:
    """Compute-only nodes would leave them behind, where neither a job nor a purge reaches them."""
    with locked(data_dir):
        for folder in itertools.chain.from_iterable(_by_prefix(data_dir).values()):
            if _has_files(folder) and not _is_taken(folder):
                raise Conflict(
                    f"{folder} holds a node's files, and --compute-only would not serve them. Start without "
                    "it and drain that node, then delete its folder; or use another --data-dir"
                )


def _by_prefix(data_dir: Path) -> dict[str, list[Path]]:
    found = defaultdict[str, list[Path]](list)
    for folder in sorted(data_dir.iterdir()):
        if (match := _FOLDER.fullmatch(folder.name)) and (folder / "files").is_dir():
            found[match[1]].append(folder)
    return found


def _needed(data_dir: Path, prefix: str) -> int:
    """A lower count must not leave files behind: on three machines, those could be all their copies."""
    holding = filter(_has_files, _by_prefix(data_dir)[prefix])
    return max((int(folder.name.rpartition("-")[2]) + 1 for folder in holding), default=0)


def _choose(data_dir: Path, given: str | None, label: str) -> str:
    found = _by_prefix(data_dir)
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


def _take(folder: Path) -> int:
    make_private_folder(folder)
    if (descriptor := _lock(folder)) is None:
        raise Conflict(f"another `medoid node` serves {folder}: give this one its own --data-dir")
    make_private_folder(folder / "files")
    return descriptor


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
