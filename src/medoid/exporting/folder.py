"""An export to a folder. Its files wait in a subfolder, which readers pass over, until all are there.

That subfolder is the fence. It holds one export's claim, writers reach it by descriptor, and it is removed
when that export ends or another takes its place. Nothing can be created in a folder that has been removed.
The claim names the run that holds it, a client's or a transfer. Only a run that has ended is taken over.
"""

import errno
import fcntl
import os
import re
import secrets
import stat
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import BinaryIO

from medoid.api.export import MARKER, Contents, User
from medoid.api.landmarks import Landmarks
from medoid.errors import Conflict, Forbidden
from medoid.exporting.destination import DRAFTS, Destination
from medoid.exporting.stores import OF_ONE_MACHINE, plain_errors

_CLAIM = ".claim-"
_DRAFT = re.compile(r"part-[0-9]+-of-[0-9]+\.parquet((\.[0-9a-f]+)?\.tmp)?|\.(claim|marker)-[0-9a-f]+")
_FOLDER = os.O_DIRECTORY | os.O_NOFOLLOW
_PASSING = _FOLDER | getattr(os, "O_PATH", 0)  # which needs no right to list it
_SWEEPS = 5


class Folder(Destination):
    def __init__(
        self,
        path: str,
        contents: Contents,
        check: Callable[[str], None] | None = None,
        run: str = "",
        has_ended: Callable[[str], bool] = lambda _: True,
        user: User | None = None,
    ) -> None:
        """On a node, `check` refuses what lies outside the team's locations, and `user` has asked for it."""
        super().__init__(path, contents)
        self._path = os.path.expanduser(path)
        self._check, self._run, self._has_ended, self._user = check, run, has_ended, user
        self._claim = _CLAIM + contents.tag

    @contextmanager
    def alone(self) -> Iterator[None]:
        with self._opened(create=True) as folder, self._locked(folder, fcntl.LOCK_EX):
            yield

    def holder(self) -> str:
        with (
            self._opened(create=True) as folder,
            suppress(FileNotFoundError),
            _descriptor(DRAFTS, _FOLDER, folder) as drafts,
        ):
            return _holder(drafts, os.listdir(drafts))
        return ""

    def begin(self) -> set[int]:
        with self._opened(create=True) as folder:
            if self._check:  # a node only looks, as a paused one would keep the lock
                with self._locked(folder, fcntl.LOCK_SH):
                    pass
            if len(published := self._own_among(os.listdir(folder))) == self.contents.partitions:
                return published
            waiting = self._take(folder)
            # An export may have been published meanwhile.
            try:
                published = self._own_among(os.listdir(folder))
            except Conflict:
                self._remove_drafts(folder)
                raise
            if len(published) == self.contents.partitions:
                self._remove_drafts(folder)
            return published | {number for number in map(self._number, waiting) if number is not None}

    def add(self, partition: int, write: Callable[[BinaryIO], None]) -> None:
        draft = f"{(name := self.name(partition))}.{secrets.token_hex(8)}.tmp"
        with self._opened() as folder:
            try:
                with self._drafts(folder) as drafts:
                    self._create(drafts, draft, write)
                    os.replace(draft, name, src_dir_fd=drafts, dst_dir_fd=drafts)
            except OSError:  # another attempt may have written it, and all been published
                if not (name in os.listdir(folder) and self._is_ours(partition)):
                    raise

    def open(self, partition: int) -> BinaryIO:
        def within(folder: int) -> BinaryIO:
            flags = os.O_NOFOLLOW | os.O_NONBLOCK
            return open(
                self.name(partition), "rb", opener=lambda name, _: os.open(name, flags, dir_fd=folder)
            )

        with self._opened() as folder:
            with suppress(FileNotFoundError), self._drafts(folder) as drafts:
                return within(drafts)
            return within(folder)

    def publish(self) -> None:
        with self._opened() as folder:
            published = self._own_among(os.listdir(folder))
            # Another attempt may be ahead of this one, at any step.
            with suppress(FileNotFoundError), self._drafts(folder) as drafts:
                move_up = partial(os.replace, src_dir_fd=drafts, dst_dir_fd=folder)
                marker = f".marker-{secrets.token_hex(8)}"
                self._create(drafts, marker, lambda file: file.write(self._marker))
                move_up(marker, MARKER)
                os.fsync(folder)
                for name in map(self.name, set(range(self.contents.partitions)) - published):
                    with suppress(FileNotFoundError):
                        move_up(name, name)
            if not self._has_all(names := os.listdir(folder)):
                raise self._lost()
            self._own_among(names)
            os.fsync(folder)
            self._remove_drafts(folder)
            with suppress(FileNotFoundError):
                os.unlink(MARKER, dir_fd=folder)
            os.fsync(folder)

    def discard(self) -> None:
        with self._opened() as folder:
            self._remove_drafts(folder)
            if self._is_marked(folder):  # it was stopped while it moved its files up
                for name in (name for name in os.listdir(folder) if self._number(name) is not None):
                    with suppress(FileNotFoundError):
                        os.unlink(name, dir_fd=folder)
                with suppress(FileNotFoundError):
                    os.unlink(MARKER, dir_fd=folder)

    def landmarks(self) -> Landmarks:
        if self._check:
            self._check(self._path)
        inodes, device, path = list[int](), None, Path(os.path.realpath(self._path))
        with plain_errors(self.shown, OF_ONE_MACHINE if self._check else ()):
            for each in path, *path.parents:
                found = each.stat() if each.exists() else None
                if found and found.st_dev != (device := device or found.st_dev):
                    break
                inodes.append(found.st_ino if found else 0)
        return Landmarks(inodes, os.path.exists(path / DRAFTS / self._claim))

    def _is_marked(self, folder: int) -> bool:
        with (
            suppress(FileNotFoundError),
            _descriptor(MARKER, os.O_NOFOLLOW | os.O_NONBLOCK, folder) as marker,
        ):
            return os.read(marker, 1024).startswith(self.contents.tag.encode())
        return False

    def _take(self, folder: int) -> list[str]:
        """Claims the subfolder, and lists it. The drafts of a stopped export of other rows are deleted."""
        with suppress(FileNotFoundError), _descriptor(DRAFTS, _FOLDER, folder) as drafts:
            names = os.listdir(drafts)
            for name in (name for name in names if not (name.startswith(".") or _DRAFT.fullmatch(name))):
                raise self.stranger(f"{DRAFTS}/{name}")
            if (holder := _holder(drafts, names)) not in ("", self._run) and not self._has_ended(holder):
                raise self._is_taken()
            if _claims(names) == [self._claim]:
                if holder != self._run:
                    self._sign(drafts)
                return names
            if names and not _remove(folder, drafts):
                raise self._is_taken()
        self._make(folder, DRAFTS)
        with _descriptor(DRAFTS, _FOLDER, folder) as drafts:
            if not _claims(os.listdir(drafts)):
                self._sign(drafts)
            if _claims(names := os.listdir(drafts)) != [self._claim]:
                with suppress(FileNotFoundError):
                    os.unlink(self._claim, dir_fd=drafts)
                raise self._is_taken()
            return names

    def _sign(self, drafts: int) -> None:
        """The claim is never seen without its run."""
        draft = f".marker-{secrets.token_hex(8)}"
        self._create(drafts, draft, lambda file: file.write(self._run.encode()))
        os.replace(draft, self._claim, src_dir_fd=drafts, dst_dir_fd=drafts)

    def _remove_drafts(self, folder: int) -> None:
        with suppress(FileNotFoundError), _descriptor(DRAFTS, _FOLDER, folder) as drafts:
            if _claims(os.listdir(drafts)) in ([], [self._claim]):
                _remove(folder, drafts)

    @contextmanager
    def _opened(self, create: bool = False) -> Iterator[int]:
        """No link is followed once the path has been checked."""
        root, *names = (real := Path(os.path.realpath(self._path))).parts
        if self._check:
            self._check(self._path)  # whose refusal does not say where a link leads
            self._check(str(real))
        with plain_errors(self.shown, OF_ONE_MACHINE if self._check else ()), ExitStack() as stack:
            try:
                at = stack.enter_context(_descriptor(root, _PASSING, None))
                for name in names:
                    if create and not os.access(name, os.F_OK, dir_fd=at):
                        self._make(at, name)
                    at = stack.enter_context(_descriptor(name, _PASSING, at))
                if self._check and os.path.lexists(opened := f"/proc/self/fd/{at}"):
                    self._check(opened)
                yield stack.enter_context(_descriptor(".", _FOLDER, at))
            except FileNotFoundError:
                raise self._lost() from None

    @contextmanager
    def _drafts(self, folder: int) -> Iterator[int]:
        with _descriptor(DRAFTS, _FOLDER, folder) as drafts:
            os.stat(self._claim, dir_fd=drafts)
            yield drafts

    @contextmanager
    def _locked(self, folder: int, kind: int) -> Iterator[None]:
        with ExitStack() as stack:
            try:
                fcntl.flock(folder, kind | fcntl.LOCK_NB)
            except BlockingIOError:
                raise self._is_taken() from None
            except OSError:
                pass  # some shared disks have no locks, and there the claim keeps the runs apart
            else:
                stack.callback(fcntl.flock, folder, fcntl.LOCK_UN)  # a forked child may have it open too
            yield

    def _make(self, parent: int, name: str) -> None:
        mode = self._mode_in(parent)
        with suppress(FileExistsError):
            os.mkdir(name, dir_fd=parent)
            with _descriptor(name, _FOLDER, parent) as made:
                self._share(made, mode)
            with suppress(PermissionError), _descriptor(".", _FOLDER, parent) as above:
                os.fsync(above)

    def _create(self, drafts: int, name: str, write: Callable[[BinaryIO], object]) -> None:
        with open(name, "xb", opener=partial(os.open, mode=0o666, dir_fd=drafts)) as file:
            try:
                self._share(file.fileno(), self._mode_in(drafts) & 0o664)
                write(file)
                file.flush()
                os.fsync(file.fileno())  # the collection may be dropped as soon as the export has ended
            except BaseException:
                with suppress(OSError):
                    os.unlink(name, dir_fd=drafts)
                raise

    def _mode_in(self, parent: int) -> int:
        """What a node makes is for whoever may use the folder around it, and the user's umask lets read."""
        mode, user = stat.S_IMODE((around := os.fstat(parent)).st_mode), self._user
        if user and user.uid == os.geteuid():
            return mode & ~(user.umask & stat.S_IRWXO) & ~(stat.S_IRWXG if user.umask & stat.S_IRGRP else 0)
        if not (user and user.umask & stat.S_IROTH and mode & stat.S_IRWXO):
            return mode
        if mode & stat.S_IRGRP and (around.st_gid if mode & stat.S_ISGID else os.getegid()) in user.groups:
            return mode & ~stat.S_IRWXO
        # The nodes own the files, so the user reads them as one of the others, or must write them.
        if mode & stat.S_IWOTH or around.st_uid == user.uid:
            raise Forbidden(
                f"the nodes would have to let every user read {self.shown}, and your umask forbids that: "
                "export into a folder that only your group and the nodes may use"
            )
        return mode

    def _share(self, made: int, mode: int) -> None:
        if self._check:
            with suppress(OSError):  # some shared disks have no modes
                os.fchmod(made, mode)

    def _is_taken(self) -> Conflict:
        return Conflict(f"another export is writing to {self.shown}; let it end, or stop it")

    def _lost(self) -> Conflict:
        unshared = ", or it is not the same folder on every node" if self._check else ""
        return Conflict(f"this export's files in {self.shown} have been deleted or replaced{unshared}")


@contextmanager
def _descriptor(name: str, flags: int, parent: int | None) -> Iterator[int]:
    descriptor = os.open(name, flags, dir_fd=parent)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _claims(names: list[str]) -> list[str]:
    return [name for name in names if name.startswith(_CLAIM)]


def _holder(drafts: int, names: list[str]) -> str:
    for name in sorted(_claims(names)):
        with _descriptor(name, os.O_NOFOLLOW | os.O_NONBLOCK, drafts) as claim:
            return os.read(claim, 128).decode(errors="replace")
    return ""


def _remove(folder: int, drafts: int) -> bool:
    """The subfolder. Its claim goes first, so only writers that are under way can add to it."""
    for _ in range(_SWEEPS):
        for name in sorted(filter(_DRAFT.fullmatch, os.listdir(drafts))):
            with suppress(FileNotFoundError):
                os.unlink(name, dir_fd=drafts)
        try:
            with suppress(FileNotFoundError):
                os.rmdir(DRAFTS, dir_fd=folder)
            return True
        except OSError as error:
            if error.errno != errno.ENOTEMPTY:
                raise
    return False
