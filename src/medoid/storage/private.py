"""Private files that are whole or absent, even after a power cut."""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path


def make_private_folder(folder: Path) -> None:
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)


def make_folder_for_secrets(folder: Path) -> None:
    """Such a folder is often made inside a checkout, where `git add` would otherwise publish it."""
    with contextlib.suppress(FileExistsError):  # one that the user made may hold their own files too
        folder.mkdir(mode=0o700, parents=True)
        write_private(folder / ".gitignore", b"*\n")


def write_private(path: Path, content: bytes) -> None:
    partial = path.with_name(f".{path.name}.partial")
    partial.unlink(missing_ok=True)
    write_new(partial, content)
    partial.replace(path)
    sync_folder(path.parent)


def write_new(path: Path, content: bytes) -> None:
    """A draft, which the caller then gives its real name."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())


def sync_folder(folder: Path) -> None:
    with _opened(folder) as descriptor:
        os.fsync(descriptor)


@contextlib.contextmanager
def locked(folder: Path) -> Iterator[int]:
    """One process at a time, for the length of a block and while any child keeps the descriptor."""
    with _opened(folder) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield descriptor


@contextlib.contextmanager
def _opened(folder: Path) -> Iterator[int]:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
