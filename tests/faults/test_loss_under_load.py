"""Three machines go for good while clients write, delete and take snapshots."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from medoid.errors import Conflict, Unavailable
from medoid.rows.schema import to_matrix
from tests.data.helpers import Tracked
from tests.support.cluster import eventually

WRITERS, IDS_EACH, WRITES = 3, 8000, 30


class Writer:
    """It has IDs of its own, and a row's vector says which write made it. Version 0 stands for no row."""

    def __init__(self, points, number):
        self.points, self.random = points, np.random.default_rng(number)
        self.ids = np.arange(number * IDS_EACH, (number + 1) * IDS_EACH)
        self.allowed = {one: {1} for one in self.ids.tolist()}
        self.certain = set()
        """The IDs that were written after the loss was accepted."""
        self.acknowledged = 0

    def run(self, accepted, stop):
        version = 1
        while not stop.is_set():
            ids, is_late = self.random.choice(self.ids, 10, replace=False).tolist(), accepted.is_set()
            wrote = (version := version + 1) * (self.random.random() < 0.7)
            try:
                if wrote:
                    self.points.insert(ids, np.full((len(ids), 8), wrote, np.float32))
                else:
                    self.points.delete(ids, find_snapshots=False)
            except (Conflict, Unavailable) as error:
                assert not is_late, error
                for one in ids if "was not made" not in str(error) else ():
                    self.allowed[one].add(wrote)
                continue
            self.allowed |= {one: {wrote} for one in ids}
            self.certain.update(ids if is_late else ())
            self.acknowledged += 1


def test_no_outdated_row_is_served_after_a_loss_under_load(start_cluster):
    cluster = start_cluster(nodes=7, machines=7)
    tracked = Tracked(cluster, partitions=8)
    points = cluster.client().collection(tracked.name)
    points.insert(np.arange(WRITERS * IDS_EACH), np.ones((WRITERS * IDS_EACH, 8), np.float32))
    points.snapshot()
    writers = [Writer(cluster.client().collection(tracked.name), number) for number in range(WRITERS)]
    accepted, stop = threading.Event(), threading.Event()

    def take_snapshots():
        while not stop.wait(0.5):
            with contextlib.suppress(Unavailable):
                tracked.call("POST", "/snapshots", {}, patience=0)

    def let_them_write():
        before = [each.acknowledged for each in writers]
        eventually(lambda: all(w.acknowledged > n + WRITES for w, n in zip(writers, before, strict=True)))

    with ThreadPoolExecutor() as pool:
        work = [pool.submit(take_snapshots), *(pool.submit(each.run, accepted, stop) for each in writers)]
        try:
            let_them_write()
            holders = list(tracked.layout().tablets[0].segments[0].file.holders)
            cluster.kill(*holders)
            tracked.http.call("POST", "/v1/nodes/remove", message={"names": holders})
            went = points.accept_loss()
            accepted.set()
            let_them_write()
        finally:
            stop.set()
    for each in work:
        each.result()

    table = tracked.export((snapshot := points.snapshot()).name)
    found = dict(zip(table["$id"].to_pylist(), to_matrix(table["$vector"])[:, 0].tolist(), strict=True))
    assert len(found) == len(table) == snapshot.rows
    missing = 0
    for writer in writers:
        for one, allowed in writer.allowed.items():
            if found.get(one, 0) not in allowed:
                assert one not in found and one not in writer.certain, (one, found.get(one), allowed)
                missing += 1
    assert 0 < missing <= went.rows + sum(each.rows for each in went.writes)
    assert 0 in went.partitions
    assert len(went.partitions) < 8
