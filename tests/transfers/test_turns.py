"""Seeded histories against the rule of imports.

A collection's rows are what its finished imports, inserts and deletes give if they are run one by one, in the
order in which they started. An unfinished import changes nothing.
"""

import itertools
import random
from unittest import mock

import numpy as np
import pytest

import medoid
from tests.support.annotating import begin_purge
from tests.support.importing import READERS, column, left_unfinished, values_in
from tests.support.stores import write_points

pytestmark = pytest.mark.simulated

FILES, IDS_A_FILE = 3, 240
IDS = range(FILES * IDS_A_FILE)


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


class Rule:
    """Each write has a turn, and gives some IDs that turn as their value, or deletes them."""

    def __init__(self):
        self.writes, self.unfinished = [], set()

    def start(self, ids, deletes=False):
        self.writes.append(dict.fromkeys(ids, None if deletes else len(self.writes)))
        return len(self.writes) - 1

    def last_values(self):
        finished = (write for turn, write in enumerate(self.writes) if turn not in self.unfinished)
        return {one: value for write in finished for one, value in write.items()}

    def rows(self):
        return {one: value for one, value in self.last_values().items() if value is not None}

    def gave_way(self, turn):
        return sum(self.last_values()[one] != turn for one in self.writes[turn])


class History:
    """Takes each step on a cluster, and in the rule."""

    def __init__(self, client, name, folder, steward, rng):
        self.client, self.folder, self.steward, self.rng = client, folder, steward, rng
        self.collection = client.create_collection(name, 8, partitions=2, split_at=100)
        self.rule, self.stopped, self.snapshots, self.has_purged = Rule(), {}, {}, False

    def _load(self, turn, read_by):
        return self.client.import_files(self.collection.name, self.folder / str(turn), read_by=read_by)

    def insert(self):
        turn = self.rule.start(ids := self.rng.sample(IDS, 80))
        self.collection.insert(ids, np.ones((80, 8), "f4"), v=[turn] * 80)

    def delete(self):
        self.rule.start(ids := self.rng.sample(IDS, 100), deletes=True)
        self.collection.delete(ids, find_snapshots=False)

    def purge(self):
        self.rule.start(ids := self.rng.sample(IDS, 60), deletes=True)
        begin_purge(self.collection, ids)
        self.snapshots, self.has_purged = {}, True

    def start_import(self):
        spans = (IDS[file * IDS_A_FILE :][:IDS_A_FILE] for file in range(FILES))
        files = [self.rng.sample(span, 140) for span in spans]
        self.rule.unfinished.add(turn := self.rule.start(itertools.chain(*files)))
        for file, ids in enumerate(files):
            write_points(
                self.folder / f"{turn}/{file}.parquet", ids, seed=FILES * turn + file, v=[turn] * 140
            )
        self._send_some(turn)
        (self.stopped[turn],) = {each.import_id for each in self.collection.imports()} - {
            *self.stopped.values()
        }

    def _send_some(self, turn):
        def send_if_lucky(collection, rows, query, patience, send=medoid.Collection.send_rows):
            if rows["$id"][0].as_py() // IDS_A_FILE in lucky:
                send(collection, rows, query, patience)

        lucky = self.rng.sample(range(FILES), self.rng.randint(0, FILES))
        with left_unfinished(), mock.patch.object(medoid.Collection, "send_rows", send_if_lucky):
            self._load(turn, "client")

    def continue_import(self):
        self._send_some(self.rng.choice(list(self.stopped)))

    def finish_import(self):
        del self.stopped[turn := self.rng.choice(list(self.stopped))]
        done = self._load(turn, self.rng.choice(READERS))
        self.rule.unfinished.remove(turn)
        assert done.rows == len(self.rule.writes[turn])
        assert self.has_purged or done.gave_way == self.rule.gave_way(turn)

    def abandon_import(self):
        self.collection.abandon_import(self.stopped.pop(self.rng.choice(list(self.stopped))))

    def upkeep(self):
        """Seals, splits, merges, purges and the collection of garbage."""
        rounds = itertools.count()
        with mock.patch("medoid.coordinator.upkeep.compaction._QUIET_AFTER", -1):
            self.steward.run_until(lambda: next(rounds) >= 3)

    def look(self):
        name = self.collection.snapshot(
            f"v{len(self.rule.writes)}-{self.rng.getrandbits(32)}", partial=True
        ).name
        self.snapshots[name] = self.rule.rows()
        assert values_in(self.collection, name) == self.rule.rows()
        assert {each.import_id for each in self.collection.imports()} == {*self.stopped.values()}


@pytest.mark.parametrize("seed", range(8))
def test_writes_take_effect_in_the_order_in_which_they_started(client, name, steward, shared, seed):
    history = History(client, name, shared, steward, rng := random.Random(seed))
    always = [history.insert, history.delete, history.start_import] * 2 + [history.upkeep, history.look]
    always += [history.purge] * (seed % 2)
    of_imports = [history.finish_import] * 2 + [history.continue_import, history.abandon_import]
    for _ in range(30):
        rng.choice(always + of_imports * bool(history.stopped))()
    history.upkeep()
    while history.stopped:
        history.look()
        history.finish_import()
    history.upkeep()
    steward.until()
    assert column(history.collection) == history.rule.rows()
    for snapshot, rows in history.snapshots.items():
        assert values_in(history.collection, snapshot) == rows
