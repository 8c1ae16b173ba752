"""Which catalog the files under a name belong to, once a restore or `abandon` has taken that name over.

The catalog that had it may come back on its old machines. Only the nodes meet both, so they keep the records.
Records are only ever added, and no clock orders them: nodes and catalogs may exchange them in any order.
"""

from collections.abc import Collection

import msgspec

from medoid.net.wire import Rpc

LEAP = 10**8
"""Seconds by which a restore puts the clock forward: past every file and ticket issued after the backup."""
GIVEN_UP = (
    "this catalog has been given up: its nodes say that it has since been restored or abandoned on other "
    "etcd members. Use the coordinators of those. Stop this one and its members"
)


class Succession(msgspec.Struct, frozen=True):
    catalog: str
    """The name."""
    heir: str
    """The founding of the catalog that took it over."""
    earlier: frozenset[str] = frozenset()
    """The heirs that the nodes knew of at the time."""
    is_upgraded: bool = False
    """No process of the heir is of a release before 0.4.0, whose calls do not say whose they are."""
    at: int = 0
    """The cluster's clock as the heir's restore set it. 0 if the name was abandoned."""

    def is_restored_again(self, clock: float) -> bool:
        """Whether only a restore that met the heir's files can have put a clock that far."""
        return self.at > 0 and clock > self.at + LEAP // 2


def is_replaced(catalog: str, founding: str, known: Collection[Succession]) -> bool:
    own = [each for each in known if each.catalog == catalog]
    if any(founding in each.earlier for each in own):
        return True
    return bool(own) and all(each.heir != founding for each in own)


SUCCESSIONS = Rpc("successions", list[Succession], list[Succession])
"""The node adds these to its records, and answers with all that it has."""
