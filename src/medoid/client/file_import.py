"""An import of files that this client reads, into a collection or an annotation."""

import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import chain, count
from typing import Any

from medoid.api.collections import BeginImport, ImportsSeen
from medoid.api.importing import (
    MOST_BEGINNINGS,
    claim_digest,
    describe_input,
    makes_ids_of_urls,
    must_begin_again,
)
from medoid.api.transfers import MAX_FILES, FilesByImport
from medoid.client.collection import Collection
from medoid.client.importer import Import, Imported, Part, Progress
from medoid.client.stored_shards import stored_among
from medoid.client.transfer import rivals_of
from medoid.client.transport import Transport, path_of
from medoid.errors import Conflict
from medoid.pool import Pool
from medoid.readers.cutting import feeds_of, parts_of
from medoid.readers.files import shown
from medoid.readers.options import read_options
from medoid.readers.planning import AllKnown, Earlier, plan_import
from medoid.readers.source import THREADS, Source
from medoid.rows.schema import Schema

Target = Callable[[Source], Collection]
"""Gives the collection, which it creates if need be."""


@dataclass
class FileImport:
    transport: Transport
    name: str
    found: Collection | None
    replace: bool = False
    skip_known: bool = False
    _first_seen: ImportsSeen | None = None

    def run(
        self,
        paths: Sequence[str],
        options: Mapping[str, Any],
        into: Schema | None,
        target: Target,
        progress: Progress | None,
    ) -> Imported:
        def kept(source: Source) -> Collection:
            self.found = target(source)
            return self.found

        beginnings = count(1)
        while True:  # after the last, only another run of these files can make it begin again
            try:
                in_turn = next(beginnings) < MOST_BEGINNINGS
                return self._run_once(paths, options, into, kept, progress, in_turn)
            except Conflict as refusal:
                if not (self.found and must_begin_again(refusal)):
                    raise
                into = self.found.refresh().schema

    def _run_once(
        self,
        paths: Sequence[str],
        options: Mapping[str, Any],
        into: Schema | None,
        target: Target,
        progress: Progress | None,
        in_turn: bool,
    ) -> Imported:
        seen, earlier = self._look_back(into, self._claimed(paths, options))
        self._first_seen = self._first_seen or seen
        try:
            with Pool(THREADS) as pool:
                planned = plan_import(paths, read_options(options), self.replace, earlier, pool)
        except AllKnown as every:
            return Imported(self.name, 0, known_files=every.files, others_unfinished=seen.unfinished)
        (source := planned.source).tell()
        is_counted = not self.found or self.found.info.imports_begun is not None
        spelled = [shown(path) if "://" in path else os.path.abspath(path) for path in paths]
        begin = BeginImport(
            fingerprint=source.fingerprint,
            source=describe_input(spelled, options),
            made_ids=planned.made_ids,
            plan=planned.plan,
            seen=self._first_seen if is_counted else None,
        )
        running = Import(
            self.transport, target(source), begin, source.id_columns, source.files[0].vectors.file
        )
        if len(source.files) <= MAX_FILES:
            running.note_files(planned.marks, seen if self.skip_known and is_counted else None)
        if in_turn and is_counted:
            running.check_turn(seen)
        rows = [shard.rows for shard in source.files]
        places = feeds_of(source.recipe, rows, running.part_bytes, running.excerpts)
        feeds = [partial(_feed, source, own, running.part_bytes) for own in places]
        rivals = partial(rivals_of, self.transport, self.name, paths, options)
        done = running.run(feeds, source.expected_rows, progress, source, rivals)
        done.ignored_columns, done.known_files = source.ignored_columns, planned.known_files
        return done

    def _claimed(self, paths: Sequence[str], options: Mapping[str, Any]) -> set[str] | None:
        if not (self.found and makes_ids_of_urls(paths, options)):
            return set()
        path = path_of("collections", self.name, "id-claims", claim_digest(options["id_from_path"]))
        return self.transport.call("GET", path, set[str])

    def _look_back(self, into: Schema | None, claimed: set[str] | None) -> tuple[ImportsSeen, Earlier]:
        if not self.found:
            return ImportsSeen(), Earlier(into)
        # In this order, so that an import which ends just now is seen in one or the other.
        unfinished = self.found.imports()
        known = self.found.known_files() if self.skip_known or claimed else {}
        seen = ImportsSeen(self.found.info.imports_begun or 0, [each.import_id for each in unfinished])
        plans = [each.plan for each in unfinished if each.plan]
        path = path_of("collections", self.name, "unfinished-files")
        marks = self.transport.call("GET", path, FilesByImport) if plans else {}
        stored = partial(stored_among, self.found)
        return seen, Earlier(into, known, self.skip_known, plans, claimed, stored, marks)


def _feed(source: Source, places: list[int], part_bytes: int) -> Iterator[Part]:
    rows = sum(source.files[place].rows_kept for place in places)
    batches = chain.from_iterable(map(source.batches, places))
    return (part for part, _ in parts_of(source.recipe, batches, rows, part_bytes))
