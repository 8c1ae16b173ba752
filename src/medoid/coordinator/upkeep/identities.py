"""Having the nodes check that their copies are the files that the catalog lists.

A node knows no digests, so its scrub takes any sound file for the right one. A read that names the digest
marks a wrong copy as damaged, and repair then replaces it.
"""

import contextlib
from collections import defaultdict

from medoid.coordinator.upkeep.survey import Listing, Survey
from medoid.errors import Error
from medoid.net.loops import all_of
from medoid.net.peers import Peers
from medoid.protocol.files import READ, Read

_IN_A_ROUND = 256  # files


class Identities:
    def __init__(self, peers: Peers, survey: Survey) -> None:
        self._peers = peers
        self._survey = survey
        self._next = 0
        self._chosen = defaultdict[str, list[tuple[str, str]]](list)
        """By a node's URL, names and digests."""

    def choose(self, listing: Listing) -> None:
        """After each survey, so that few of them are gone by the time of the check."""
        survey, self._next = self._survey, self._next * (self._next < len(listing.files))
        self._chosen = defaultdict(list)
        for file in (each.file for each in listing.files[self._next : self._next + _IN_A_ROUND]):
            for name in file.holders:
                if survey.has(name, file) and not survey.holdings[name].fails:
                    self._chosen[survey.nodes[name].url].append((file.name, file.digest))

    async def check(self) -> None:
        """Only headers are read."""

        async def ask(url: str) -> None:
            with contextlib.suppress(Error):
                await self._peers.fetch(url, READ, Read(chosen[url], ()))

        chosen, self._chosen = self._chosen, defaultdict(list)
        self._next += _IN_A_ROUND
        await all_of(map(ask, chosen))
