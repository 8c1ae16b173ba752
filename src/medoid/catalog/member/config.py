"""How an etcd member is set up."""

from dataclasses import dataclass
from pathlib import Path

from medoid.net.addresses import Address

MEMBERS = 3
PORTS = 3  # from a member's address on: clients, Raft, the keeper
QUOTA = 8 << 30
TAKEOVER_AFTER = 30  # short, since little is lost if the member comes back: it is then a spare


@dataclass(frozen=True, kw_only=True)
class MemberConfig:
    address: Address
    """Where the other processes reach this member."""
    bind: Address
    members: tuple[Address, ...]
    """The machines that may have a seat, this one included. The first three found a new catalog."""
    data_dir: Path
    credentials: Path
    quota: int = QUOTA
    replaces: Address | None = None
    """A member that is gone for good, whose seat this one takes."""
    trust_disk: bool = False
    """An operator's word that the disk is current, so that the member need not wait for both others."""
    takeover_after: int = TAKEOVER_AFTER
    """As a spare: the seconds for which a member must be gone."""


def client_url(member: Address) -> str:
    return member.url(tls=True)


def raft_url(member: Address) -> str:
    return member.plus(1).url(tls=True)


def keeper_address(member: Address) -> Address:
    return member.plus(2)


def name_of(member: Address) -> str:
    return f"etcd-{member.host}-{member.port}"
