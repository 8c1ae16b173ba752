"""Generations: the fencing tokens that keep a lost catalog out once it has been restored or abandoned.

The lost catalog may come back on its old machines, and only the nodes and the recovery location meet both.
Each name has generations of its own, since the empty catalog that is started in a lost one's place must be
served beside it. A catalog that has never been restored has generation 0.
"""

from collections.abc import Collection, Mapping

import msgspec

from medoid.net.wire import Rpc

GIVEN_UP = (
    "this catalog has been given up: it has since been restored or abandoned on other etcd members. Use the "
    "coordinators of those. Stop this one and its members"
)


class Generation(msgspec.Struct, frozen=True, order=True):
    number: int = 0
    holder: str = ""
    """The founding of the catalog that took it."""
    owner: str = ""
    """The catalog to which the files under this name belong. A restore leaves them under several names."""

    def outdates(self, founding: str, number: int) -> bool:
        """Not its holder's coordinators, of which some have yet to read it."""
        return self.number > number and self.holder != founding


Generations = dict[str, Generation]  # by the catalog's name

GENERATIONS = Rpc("generations", Generations, Generations)
"""The node keeps the higher of these and its own, and answers with all that it has."""


def highest(*known: Mapping[str, Generation]) -> Generations:
    return {name: max(each.get(name, Generation()) for each in known) for some in known for name in some}


class Succession(msgspec.Struct, frozen=True):
    """What release 0.4.0 stored in place of a generation."""

    catalog: str
    heir: str
    earlier: frozenset[str] = frozenset()
    """The heirs before it."""


def from_successions(known: Collection[Succession]) -> Generations:
    """A name is left out if two restores did not know of each other, since either may be the one in use."""
    succeeded = {(each.catalog, heir) for each in known for heir in each.earlier}
    last = [each for each in known if (each.catalog, each.heir) not in succeeded]
    return {
        each.catalog: Generation(1 + len(each.earlier), each.heir)
        for each in sorted(last, key=lambda each: len(each.earlier))
        if all(other.heir == each.heir for other in last if other.catalog == each.catalog)
    }
