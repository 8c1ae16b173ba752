"""An import of files that this client reads, into a collection or an annotation."""

import contextlib
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import chain
from typing import Any

from medoid.api.collections import BeginImport, TakeTurn, Turn
from medoid.api.headers import COLLECTION
from medoid.api.importing import claim_digest, describe_input, makes_ids_of_urls
from medoid.api.transfers import MAX_FILES
from medoid.client.collection import Collection
from medoid.client.importer import Import, Imported, Part, Progress
from medoid.client.transport import Transport, path_of
from medoid.errors import Conflict, Error, NotFound
from medoid.pool import Pool
from medoid.readers.cutting import feeds_of, parts_of
from medoid.readers.files import shown
from medoid.readers.options import import_options
from medoid.readers.planning import AllKnown, Earlier, plan_import
from medoid.readers.source import THREADS, Source
from medoid.readers.tables.objects import InPython
from medoid.rows.columns import refuse_guess
from medoid.rows.schema import Schema

Target = Callable[[Source], Collection]
"""Gives the collection, which it creates if need be."""

_GIVEN_BACK_WITHIN = 5.0  # seconds. Otherwise the turn expires


@dataclass
class FileImport:
    transport: Transport
    name: str
    found: Collection | None
    replace: bool = False
    skip_known: bool = False
    turn: str | None = None
    is_upgraded: bool = False
    is_turn_used: bool = False
    """An import has begun in it, or a transfer may yet do so."""

    @contextlib.contextmanager
    def in_turn(self, annotates: str | None = None) -> Iterator[None]:
        """Whatever starts after this wins over the import, however long its files take to examine."""
        path = path_of("collections", self.name, "turns")
        headers = {COLLECTION: self.found.info.uid} if self.found else {}
        with contextlib.suppress(
            NotFound
        ):  # release 0.6.0 has no turns, and a later call tells of any other cause
            taken = self.transport.call("POST", path, Turn, TakeTurn(annotates), headers=headers)
            self.turn, self.is_upgraded = taken.import_id, taken.is_upgraded
        try:
            yield
        finally:
            if self.turn and not self.is_turn_used:
                with contextlib.suppress(Error):
                    self.transport.call(
                        "DELETE", f"{path}/{self.turn}", headers=headers, patience=_GIVEN_BACK_WITHIN
                    )

    def run(
        self,
        paths: Sequence[str],
        options: Mapping[str, Any],
        into: Schema | None,
        target: Target,
        progress: Progress | None,
    ) -> Imported:
        try:
            with Pool(THREADS) as pool:
                earlier = self._look_back(into, self._claimed(paths, options))
                planned = plan_import(paths, import_options(options, self.name), self.replace, earlier, pool)
        except AllKnown as every:
            done = Imported(self.name, 0, known_files=every.files)
            if self.found:
                done.note_others(self.found)
            return done
        if (source := planned.source).tables and not self.turn:
            raise Conflict("a table can be imported once the cluster has been upgraded")
        if not planned.is_idle:
            source.tell()
        if self.found and self.found.schema.dim and not (source.stamp or options.get("id_column")):
            others = *source.schema.attributes, *source.ignored_columns
            refuse_guess(source.id_column, others, self.found.info.id_columns)
        spelled = [shown(path) if "://" in path else os.path.abspath(path) for path in paths]
        if isinstance(paths[0], InPython) and not source.tables:  # nothing else tells two of them apart
            spelled.append(planned.plan.input)
        begin = BeginImport(
            fingerprint=source.fingerprint,
            source=describe_input(spelled, options),
            made_ids=planned.made_ids,
            plan=planned.plan,
            turn=self.turn,
        )
        running = Import(self.transport, target(source), begin, source.columns_read, planned.first)
        self.is_turn_used = True
        running.note_files(planned.marks if len(source.files) <= MAX_FILES else {}, planned.passed)
        places = feeds_of(source.recipe, [shard.rows for shard in source.files], running.part_bytes)
        feeds = [partial(_feed, source, own, running.part_bytes) for own in places]
        done = running.run(feeds, source.expected_rows, progress, source)
        done.ignored_columns, done.known_files = source.ignored_columns, planned.known_files
        done.table = next(iter(source.tables), None)
        return done

    def _claimed(self, paths: Sequence[str], options: Mapping[str, Any]) -> set[str]:
        if not (self.found and makes_ids_of_urls(paths, options)):
            return set()
        path = path_of("collections", self.name, "id-claims", claim_digest(options["id_from_path"]))
        return self.transport.call("GET", path, set[str])

    def _look_back(self, into: Schema | None, claimed: set[str]) -> Earlier:
        if not self.found:
            return Earlier(into, is_upgraded=self.is_upgraded)
        # In this order, so that an import which ends just now is seen in one or the other.
        plans = [each.plan for each in self.found.imports() if each.plan]
        known = self.found.known_files() if self.skip_known or claimed else {}
        tables = self.found.tables() if self.turn else []
        return Earlier(into, known, self.skip_known, plans, claimed, tables, self.is_upgraded)


def _feed(source: Source, places: list[int], part_bytes: int) -> Iterator[Part]:
    rows = sum(source.files[place].rows_kept for place in places)
    batches = chain.from_iterable(map(source.batches, places))
    return (part for part, _ in parts_of(source.recipe, batches, rows, part_bytes))
