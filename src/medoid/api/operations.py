"""The operator's messages: status, tokens, nodes and backups."""

from collections.abc import Sequence
from typing import Annotated, Literal

import msgspec

from medoid.api.losses import Loss

ALGORITHM_HEADER = "Medoid-Algorithm"
"""In the reply to /ping: the version that the coordinator's jobs run. A client of 0.4.0 looks for it."""
Role = Literal["read", "write", "admin"]
Team = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}\Z")]
RequestId = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9_-]{1,64}\Z")]


def some_of(names: Sequence[str], most: int = 8) -> str:
    """A list for a sentence, which stays short in a large cluster."""
    return ", ".join(names[:most]) + (f" and {len(names) - most:,} more" if len(names) > most else "")


class Process(msgspec.Struct, kw_only=True):
    name: str
    role: Literal["node", "coordinator", "etcd"]
    machine: str
    url: str
    up: bool
    draining: bool = False
    spare: bool = False
    """An etcd machine without a seat. It holds no data."""
    compute_only: bool = False
    """A node that holds no copies. The cluster is healthy without it."""
    pid: int | None = None
    """Known, like `data_dir`, only to the command line of a local cluster."""
    data_dir: str | None = None


class Gauge(msgspec.Struct, frozen=True):
    """A figure about the whole cluster. Prometheus sees it as medoid_<name>."""

    name: str
    value: float
    labels: dict[str, str] = {}


class Health(msgspec.Struct, kw_only=True):
    """What one part of the system has to say. Each line is a sentence, and there are few of them."""

    problems: list[str] = []
    """Any of these makes the cluster unhealthy."""
    passing: list[str] = []
    """Those of the problems that the cluster ends by itself."""
    notes: list[str] = []
    gauges: list[Gauge] = []
    losses: list[Loss] = []


class StatusQuery(msgspec.Struct, forbid_unknown_fields=True):
    brief: bool = False
    """Look only at the processes, not at data and jobs."""
    nodes: Annotated[int, msgspec.Meta(ge=0)] = 0
    """It is not healthy until at least this many nodes have joined."""
    wait: Annotated[float, msgspec.Meta(ge=0, le=600)] = 0
    """Answer when it is healthy, or after this many seconds."""
    safe: bool = False
    """Wait only until it is safe."""


UNREAD = "part of the status could not be read"
STILL_LOOKING = f"{UNREAD}: timed out"
"""The coordinator goes on looking, and a later call gets what it finds."""


class Status(msgspec.Struct, kw_only=True):
    healthy: bool
    """It is safe, and every process is up, but for compute-only nodes."""
    safe: bool = False
    """It serves, every file has three copies within reach, and nothing needs a person."""
    needs_person: list[str] = []
    """What the cluster cannot mend by itself. If there is nothing and it is not safe, it is repairing."""
    problems: list[str]
    notes: list[str]
    gauges: list[Gauge]
    processes: list[Process]
    losses: list[Loss] = []
    """The collections with files of which no node has just shown a copy."""
    removed: list[Process] = []
    """The disks that have left by themselves, and may hold purged rows. NODE@DISK if another has the name."""

    def is_well(self, safe: bool) -> bool:
        """Whether it is healthy or, if that will do, `safe`."""
        return self.healthy or (safe and self.safe)


class CreateToken(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    team: Team
    role: Role
    request_id: RequestId | None = None
    """Makes a retry return the same token."""
    expires: Annotated[float, msgspec.Meta(gt=0, le=1e10)] | None = None
    """After so many seconds."""


class TokenInfo(msgspec.Struct, kw_only=True):
    id: str
    team: str
    role: Role
    created: float
    revoked: bool = False
    expires: float | msgspec.UnsetType = msgspec.UNSET
    """Unix time."""

    @property
    def least_format(self) -> int:
        """An earlier release would accept it for ever."""
        return 7 if self.expires else 1

    def has_expired(self, now: float) -> bool:
        return isinstance(self.expires, float) and now >= self.expires


class NewToken(msgspec.Struct, kw_only=True):
    id: str
    token: str
    """Shown this once: the cluster keeps only its hash."""


class NodeNames(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    names: Annotated[list[str], msgspec.Meta(min_length=1, max_length=10_000)]
    """Nodes, or machines for all their nodes."""


class Removal(NodeNames, kw_only=True, forbid_unknown_fields=True):
    not_restored: bool = False
    """This catalog has not been restored or abandoned elsewhere, though too few machines can say so."""


class NodeState(msgspec.Struct, kw_only=True):
    name: str
    machine: str
    rack: str = ""
    url: str
    up: bool
    draining: bool
    copies_to_move: int
    """Of a draining node: it may be removed at 0."""
    drained: bool = False
    compute_only: bool = False


DEFAULT_KEEP, MOST_BACKUPS = 2, 100


class MakeBackup(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    keep: Annotated[int, msgspec.Meta(ge=1, le=MOST_BACKUPS)] = DEFAULT_KEEP
    """The nodes keep this backup's files until this many later backups have been saved."""
    request_id: RequestId | None = None
    """Becomes part of the backup's ID. A retry with it gets the same backup, until that is saved."""


class HeldBackup(msgspec.Struct, kw_only=True, frozen=True):
    """A backup that the nodes keep files for."""

    id: str
    left: int
    """How many more backups of its own kind must be saved before it is released."""
    automatic: bool = False
    """The cluster has made it by itself, and keeps it in the recovery location."""
    saved: bool = False
    whole: bool = False
    """Each of its files was on some node. Only such a backup counts against earlier ones."""
    weak: bool | msgspec.UnsetType = msgspec.UNSET
    """It was made while new files got fewer copies than usual. It counts against no safer backup."""
    restored: bool = False
    """It is from before a restore. A backup of release 0.2.0 or earlier may then be kept and not listed."""
    attempt: bool | msgspec.UnsetType = msgspec.UNSET
    """It is still being made, or its coordinator died meanwhile. Nobody has been given it."""


class LostBackup(msgspec.Struct, kw_only=True, frozen=True):
    """An automatic backup in the recovery location, of a lost catalog whose rows the nodes hold."""

    catalog: str
    id: str
    created: float
    """In Unix time."""


class ListBackups(msgspec.Struct, forbid_unknown_fields=True):
    lost: bool = False
    """Also look for those of lost catalogs."""


class HeldBackups(msgspec.Struct, kw_only=True):
    catalog: str
    backups: list[HeldBackup]
    """Oldest first."""
    lost: list[LostBackup] = []
    """Likewise, for each catalog."""


class ReleaseQuery(msgspec.Struct, forbid_unknown_fields=True):
    through: str | None = None
    """The last backup to release, so that a request that arrives late spares those made since."""
    automatic: bool = False
    """Only those that the cluster has made by itself."""


class Abandon(msgspec.Struct, forbid_unknown_fields=True):
    catalog: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{6}\Z")]
    """The name that the status gives."""
    stopped: bool = False
    """As for a restore."""


class Abandoned(msgspec.Struct, frozen=True):
    left: str | None = None
    """Its folder in the recovery location, if that was not found or may be another cluster's."""


class RestoreOptions(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    with_tokens: bool = False
    """Bring back the tokens too, and so any that were revoked after the backup."""
    skip_lost: bool = False
    """Go on without the collections, purges and other backups whose files are gone, instead of refusing."""
    stopped: bool = False
    """The lost catalog's etcd members and coordinators will never run again, so its machines may be away."""
    request_id: RequestId | None = None


class Restored(msgspec.Struct, kw_only=True):
    created: float
    """When the backup was made, in Unix time."""
    collections: list[str]
    lost: list[str]
    purge_again: list[str] = []
    """Any purge of these collections that was unfinished has ended, and may have left rows."""
    absent_nodes: list[str] = []
    """They have not joined. Purges wait for them until they do, or are removed."""
    fenced: bool = True
    """If false, so many machines were left untold that the lost catalog could acknowledge writes."""
    earlier: bool = False
    """An earlier request had finished it, and no row has been written since. This one changed nothing."""
