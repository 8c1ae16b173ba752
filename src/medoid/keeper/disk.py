"""What a stopped member's disk holds, read from its write-ahead log.

etcd cannot be asked: it answers no one until it has taken part in a quorum, and by then it has voted.
A log file is a run of frames: 8 bytes of length and padding, then protobuf {1: type, 2: crc, 3: data}.
"""

import contextlib
import functools
import secrets
import shutil
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple, TypeVar

from medoid.catalog import records
from medoid.catalog.layout import digest_of
from medoid.catalog.member.roster import Roster
from medoid.errors import Error
from medoid.net.addresses import Address
from medoid.storage.private import make_private_folder, sync_folder, write_private

T = TypeVar("T")

_METADATA, _ENTRY, _SNAPSHOT = 1, 2, 5
_FIRST_ELECTED_TERM = 2  # term 1 holds only the list of founders
_UNTRUSTED, _FOUNDING, _ROSTER, _COPIED = "untrusted", "founding", "roster.json", "copied"
_DEPUTIES = "deputies.json"
_ONES = 0xFFFFFFFF
_CRC_TABLE = [
    functools.reduce(lambda crc, _: crc >> 1 ^ (crc & 1) * 0x82F63B78, range(8), byte) for byte in range(256)
]


class Position(NamedTuple):
    """The end of a log. Raft calls the greater one more up to date."""

    term: int
    entry: int


NOWHERE = Position(0, 0)


class Contents(NamedTuple):
    member_id: int
    position: Position
    cluster: str = ""


UNUSABLE = Contents(0, NOWHERE)


def write_checked(path: Path, record: object) -> None:
    write_private(path, records.encode((record, digest_of(record))))


def read_checked(path: Path, kind: type[T]) -> T | None:
    """None if it is missing or damaged."""
    with contextlib.suppress(OSError, ValueError, Error):
        record, digest = records.decode(path.read_bytes(), tuple[kind, str])  # type: ignore[valid-type]
        if digest == digest_of(record):
            return record
    return None


class Disk:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._database = self._inode()
        self._compared: int | None = None
        self._is_copy = (folder / _COPIED).exists()
        self._defragmented_at = -1

    def read(self) -> Contents | None:
        """None if this member has never been part of a working cluster."""
        if (self._folder / _UNTRUSTED).exists():
            return UNUSABLE
        try:
            for path in sorted(self._folder.glob("member/wal/*.wal"), reverse=True):
                if contents := _read_log(path.read_bytes()):
                    return contents if contents.position.term >= _FIRST_ELECTED_TERM else None
        except (OSError, LookupError, ValueError):
            return UNUSABLE
        # etcd makes its database before its log, and a founder may have been killed in between.
        return UNUSABLE if (self._folder / "member/snap/db").exists() and not self._is_founding() else None

    def has_snapshot(self) -> bool:
        """Without one, its database was made from the log alone, and owes nothing to another member's."""
        return any(self._folder.glob("member/snap/*.snap"))

    def unvetted_copy(self) -> int | None:
        """What tells this database from the next, if it may have come from the leader and is not yet vetted.

        etcd puts such a one in the old file's place, after it has saved a snapshot that is past its own log.
        """
        is_another = (now := self._inode()) and self._database not in (None, now)
        if is_another and self._last_snapshot() > self._defragmented_at:
            self.note_copied()
        self._database = now or self._database
        return self._database if self._is_copy else None

    @contextlib.contextmanager
    def defragmenting(self, applied: int) -> Iterator[None]:
        """That makes another file too, which is no copy. `applied` is an entry that the database has."""
        self.unvetted_copy()
        self._defragmented_at = applied
        try:
            yield
        finally:
            self.unvetted_copy()
            self._defragmented_at = -1

    def _last_snapshot(self) -> int:
        """Its entry. Their names are TERM-ENTRY.snap."""
        names = (path.stem for path in self._folder.glob("member/snap/*-*.snap"))
        return max((int(name.rpartition("-")[2], 16) for name in names), default=0)

    def is_uncompared(self) -> bool:
        return self.unvetted_copy() not in (None, self._compared)

    def note_compared(self, copy: int | None) -> None:
        """That copy has the present records of both others, whatever its history is."""
        self._compared = copy

    def note_copied(self) -> None:
        self._is_copy, self._compared = True, None
        with contextlib.suppress(OSError):
            write_private(self._folder / _COPIED, b"")

    def note_vetted(self) -> None:
        self._database, self._is_copy = self._inode(), False
        with contextlib.suppress(OSError):
            (self._folder / _COPIED).unlink()

    def _inode(self) -> int | None:
        with contextlib.suppress(OSError):
            return (self._folder / "member/snap/db").stat().st_ino
        return None

    def _is_founding(self) -> bool:
        with contextlib.suppress(OSError):
            return (self._folder / _FOUNDING).read_bytes() == b"begun"
        return False

    def read_roster(self) -> Roster | None:
        return read_checked(self._folder / _ROSTER, Roster)

    def write_roster(self, roster: Roster) -> None:
        write_checked(self._folder / _ROSTER, roster)

    def read_deputies(self) -> tuple[Address, ...]:
        return read_checked(self._folder / _DEPUTIES, tuple[Address, ...]) or ()

    def write_deputies(self, spares: tuple[Address, ...]) -> None:
        if spares:
            write_checked(self._folder / _DEPUTIES, spares)
        else:  # which a full disk can do too
            (self._folder / _DEPUTIES).unlink(missing_ok=True)
            sync_folder(self._folder)

    def erase(self, untrusted: bool) -> None:
        """Empty the disk, but for the roster. While marked `untrusted`, it is never started from again."""
        make_private_folder(self._folder)
        self.mark(untrusted)
        self.write_deputies(())
        if not untrusted:
            (self._folder / _FOUNDING).write_bytes(b"begun")
        if (self._folder / "member").exists():
            shutil.rmtree(self._folder / "member")
        self.note_vetted()

    def set_aside(self, cluster: str) -> Path | None:
        """Keep the data if it is of another cluster than that, since it may be the last copy."""
        contents = self.read()
        if not contents or contents.cluster in ("", cluster):
            return None
        self.mark(untrusted=True)
        return (self._folder / "member").rename(self._folder / f"foreign-member-{secrets.token_hex(4)}")

    def note_founded(self) -> None:
        if self._is_founding():
            with contextlib.suppress(OSError):
                (self._folder / _FOUNDING).write_bytes(b"ended")

    def mark(self, untrusted: bool) -> None:
        if untrusted:
            (self._folder / _UNTRUSTED).touch()
        else:
            (self._folder / _UNTRUSTED).unlink(missing_ok=True)
        sync_folder(self._folder)


def _read_log(log: bytes) -> Contents | None:
    frames = list(_records(log))

    def last(kind: int) -> dict[int, int] | None:
        for at in reversed(range(1, len(frames))):
            before, record = frames[at - 1], frames[at]
            if log[record.start + 1] == kind and (data := _checked(log[before], log[record])):
                return _fields(data)[0]
        return None

    entry, snapshot, metadata = last(_ENTRY), last(_SNAPSHOT), last(_METADATA)
    if not entry or not metadata:
        return None
    # A member that was sent a snapshot is further on than its last entry.
    sent = Position(snapshot[2], snapshot[1]) if snapshot else NOWHERE
    return Contents(metadata[1], max(Position(entry[2], entry[3]), sent), str(metadata[2]))


def _records(log: bytes) -> Iterator[slice]:
    offset = 0
    while offset + 8 < len(log):
        (header,) = struct.unpack_from("<Q", log, offset)
        start, size = offset + 8, header & (1 << 56) - 1
        if not 2 <= size <= len(log) - start:
            return
        yield slice(start, start + size)
        offset = start + size + (header >> 56 & 7)


def _checked(previous: bytes, record: bytes) -> bytes | None:
    """A record's data, or None if a power cut tore it. Its CRC-32C carries on from the previous record's."""
    try:
        numbers, data = _fields(record)
        crc = _fields(previous)[0][2] ^ _ONES
        for byte in data:
            crc = _CRC_TABLE[(crc ^ byte) & 0xFF] ^ crc >> 8
        return data if crc ^ _ONES == numbers[2] else None
    except LookupError:
        return None


def _fields(message: bytes) -> tuple[dict[int, int], bytes]:
    """A protobuf message's leading integer fields, and the bytes field that follows them."""
    found: dict[int, int] = {}
    offset = 0
    while offset < len(message):
        tag, value, shift = message[offset], 0, 0
        while True:
            offset += 1
            value |= (message[offset] & 0x7F) << shift
            shift += 7
            if message[offset] < 0x80:
                break
        offset += 1
        if tag & 7:
            return found, message[offset : offset + value]
        found[tag >> 3] = value
    return found, b""
