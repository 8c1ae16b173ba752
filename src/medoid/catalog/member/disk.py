"""What a stopped member's disk holds, read from its write-ahead log.

etcd cannot be asked: it answers no one until it has taken part in a quorum, and by then it has voted.
A log file is a run of frames: 8 bytes of length and padding, then protobuf {1: type, 2: crc, 3: data}.
"""

import os
import shutil
import struct
from pathlib import Path
from typing import NamedTuple

_METADATA, _ENTRY, _SNAPSHOT = 1, 2, 5
_FIRST_ELECTED_TERM = 2  # term 1 holds only the list of founders
_LEARNING = "learning"


class Position(NamedTuple):
    """The end of a log. Raft calls the greater one more up to date."""

    term: int
    entry: int


NOWHERE = Position(0, 0)


class Contents(NamedTuple):
    member_id: int
    position: Position


UNUSABLE = Contents(0, NOWHERE)


class Disk:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def read(self) -> Contents | None:
        """None if this member has never been part of a working cluster."""
        if (self._folder / _LEARNING).exists():
            return UNUSABLE
        try:
            for path in sorted(self._folder.glob("member/wal/*.wal"), reverse=True):
                if contents := _read_log(path.read_bytes()):
                    return contents if contents.position.term >= _FIRST_ELECTED_TERM else None
        except (OSError, LookupError, ValueError):
            return UNUSABLE
        return UNUSABLE if (self._folder / "member/snap/db").exists() else None

    def erase(self, learning: bool) -> None:
        """Empty the disk. While it is marked as `learning`, nothing on it is trusted after a restart."""
        self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.mark(learning)
        if (self._folder / "member").exists():
            shutil.rmtree(self._folder / "member")

    def mark(self, learning: bool) -> None:
        if learning:
            (self._folder / _LEARNING).touch()
        else:
            (self._folder / _LEARNING).unlink(missing_ok=True)
        descriptor = os.open(self._folder, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def _read_log(log: bytes) -> Contents | None:
    last: dict[int, slice] = {}  # the last whole record of each type
    snapshots = []
    offset = 0
    while offset + 8 < len(log) and (header := struct.unpack_from("<Q", log, offset)[0]):
        start = offset + 8
        end = start + (header & (1 << 56) - 1)
        if end > len(log) or end < start + 2:
            break
        last[log[start + 1]] = slice(start, end)
        if log[start + 1] == _SNAPSHOT:
            snapshots.append(slice(start, end))
        offset = end + (header >> 56 & 7)

    def numbers(record: slice) -> dict[int, int]:
        return _fields(_fields(log[record])[1])[0]

    if _ENTRY not in last:
        return None
    entry = numbers(last[_ENTRY])
    # A member that was sent a snapshot is further on than its last entry.
    ends = [Position(entry[2], entry[3]), *(Position(each[2], each[1]) for each in map(numbers, snapshots))]
    return Contents(numbers(last[_METADATA])[1], max(ends))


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
