"""How an etcd member is set up."""

from dataclasses import dataclass
from pathlib import Path

from medoid.net.addresses import Address

MEMBERS = 3
PORTS = 3  # from a member's address on: clients, Raft, the keeper
QUOTA = 8 << 30


@dataclass(frozen=True, kw_only=True)
class MemberConfig:
    address: Address
    """Where the other processes reach this member."""
    bind: Address
    members: tuple[Address, ...]
    """All three, this one included."""
    data_dir: Path
    credentials: Path
    quota: int = QUOTA
    replaces: Address | None = None
    """A member that is gone for good, whose seat this one takes."""
    trust_disk: bool = False
    """An operator's word that the disk is current, so that the member need not wait for both others."""

    @property
    def others(self) -> list[Address]:
        return [member for member in self.members if member != self.address]


def client_url(member: Address) -> str:
    return member.url(tls=True)


def raft_url(member: Address) -> str:
    return member.plus(1).url(tls=True)


def keeper_address(member: Address) -> Address:
    return member.plus(2)


def name_of(member: Address) -> str:
    return f"etcd-{member.host}-{member.port}"
