"""Checking that each of a purge's lists names a row, where no dry run could do that beforehand.

A list is remembered only once it has passed, so a misspelt one never counts as a repeat.
"""

from collections.abc import Awaitable, Callable, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from medoid.catalog.purges import LISTS, PURGES, Purge
from medoid.catalog.tables import Stored
from medoid.coordinator.data.dropped import stand_in
from medoid.coordinator.data.plane import Data
from medoid.coordinator.purge.service import Purges
from medoid.errors import Unavailable
from medoid.rows.schema import ID

_REMEMBERED_APART = 32  # so that a rerun of their folder names the list that missed


class UncheckedLists:
    def __init__(self, data: Data, stored: Stored[Purge], listed: pa.Table) -> None:
        self._data = data
        self._purges = Purges(data)
        self._stored = stored
        self._collection = stand_in(stored.record.info.collection, stored.record.uid, stored.record.owner)
        self._ids, lists = listed[ID], listed[LISTS].combine_chunks()
        self._places, self._lists = pc.list_parent_indices(lists).to_numpy(), lists.flatten().to_numpy()

    async def step(
        self, matched: np.ndarray, is_named_elsewhere: Callable[[np.ndarray], Awaitable[bool]]
    ) -> Stored[Purge]:
        """Call it after each look, before anything is erased. The function is given the places of IDs."""
        stored, purge = self._stored, self._stored.record
        given, before = set(np.unique(self._lists).tolist()), set(purge.info.unmatched_lists)
        left = (given & before).difference(np.unique(self._lists[matched[self._places]]).tolist())
        left = await self._without_repeats(left, given)
        if named := {each for each in left if await is_named_elsewhere(self._places_of([each]))}:
            left = await self._without_repeats(left - named, given)
        if not (passed := sorted((given & before) - left)):
            return stored
        known = [list(given - left), *([each] for each in passed[:_REMEMBERED_APART] if left)]
        remembered = await self._purges.remembering(self._collection, *map(self._ids_of, known))
        purge = replace(purge, info=replace(purge.info, unmatched_lists=sorted(before.difference(passed))))
        outcome = await self._data.context.etcd.txn(
            [PURGES.unchanged(stored)], [PURGES.put(stored.key, purge), *remembered]
        )
        if not outcome.succeeded:
            raise Unavailable("its record has changed meanwhile")
        return replace(stored, record=purge, revision=outcome.revision)

    async def _without_repeats(self, missed: set[int], given: set[int]) -> set[int]:
        """They may have been purged with the others, before those came, or one by one."""

        async def are_new(lists: Sequence[int]) -> bool:
            return not await self._purges.is_remembered(self._collection, self._ids_of(lists))

        if missed and await are_new(list(given)) and await are_new(list(missed)):
            return {each for each in missed if await are_new([each])}
        return set()

    def _places_of(self, lists: Sequence[int]) -> np.ndarray:
        return np.unique(self._places[np.isin(self._lists, lists)])

    def _ids_of(self, lists: Sequence[int]) -> pa.Array:
        return self._ids.take(self._places_of(lists)).combine_chunks()
