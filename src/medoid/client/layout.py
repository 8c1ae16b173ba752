"""A local cluster's folder, and the record in it of which processes the cluster has."""

import fcntl
import os
from pathlib import Path
from typing import Literal

import msgspec

from medoid.errors import BadRequest, Error
from medoid.net.addresses import LOOPBACK, Address

FORMAT = 1


class Slot(msgspec.Struct, frozen=True, omit_defaults=True):
    """One process's lasting identity."""

    name: str
    role: Literal["node", "coordinator", "etcd"]
    machine: str
    port: int
    compute_only: bool = False

    @property
    def address(self) -> Address:
        return Address(LOOPBACK, self.port)


class Layout(msgspec.Struct, kw_only=True):
    format: int = FORMAT
    slots: list[Slot] = []
    retired: list[str] = []
    """Removed processes, whose names are not used again."""
    machines: int | None = None
    tls: bool = False
    cores: int | None = None
    memory: int | None = None
    retention: dict[str, float] = {}

    def of(self, role: str) -> list[Slot]:
        return [slot for slot in self.slots if slot.role == role]

    def nodes(self, compute_only: bool) -> list[Slot]:
        return [slot for slot in self.of("node") if slot.compute_only == compute_only]

    def url(self, slot: Slot) -> str:
        return slot.address.url(self.tls or slot.role == "etcd")


class Home:
    def __init__(self, folder: str | Path | None = None) -> None:
        self.folder = Path(folder or os.environ.get("MEDOID_DIR") or ".medoid").expanduser().resolve()
        self.record = self.folder / "cluster.json"
        self.credentials = self.folder / "credentials" / LOOPBACK
        self.recovery = self.folder / "recovery"

    def data_dir(self, slot: Slot) -> Path:
        return self.folder / "data" / slot.name

    def log_file(self, name: str) -> Path:
        return self.folder / "logs" / f"{name}.log"

    def pid_file(self, slot: Slot) -> Path:
        return self.folder / "run" / f"{slot.name}.pid"

    def pids_of(self, slot: Slot) -> list[int]:
        """The process and then any working child; nothing unless it holds the lock on its pid file."""
        try:
            with self.pid_file(slot).open() as file:
                try:
                    fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                except BlockingIOError:
                    return [int(pid) for pid in file.read().split()]
        except FileNotFoundError:
            pass
        return []

    def read(self) -> Layout | None:
        try:
            layout = msgspec.json.decode(self.record.read_bytes(), type=Layout)
        except (FileNotFoundError, NotADirectoryError):
            return None
        except msgspec.DecodeError as error:
            raise BadRequest(f"{self.record} is damaged: {error}") from None
        if layout.format > FORMAT:
            raise Error(f"{self.record} has format {layout.format}; this release reads up to {FORMAT}")
        return layout
