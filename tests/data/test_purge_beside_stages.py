"""Purges at random moments of imports into a collection and its annotation, beside a live steward."""

import random
import time
from functools import partial

import numpy as np
import pyarrow as pa
import pytest

from medoid.api.collections import BeginImport
from tests.support.annotating import entries
from tests.support.cluster import eventually
from tests.support.purging import DIM, Crowd

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=2)


def steps_of(collection, tables, is_finished):
    """Begins an import. Returns the calls that are left of it."""
    import_id = collection.begin_import(BeginImport(fingerprint="some parts")).import_id
    send = [
        partial(collection.send_rows, table, {"import_id": import_id, "part": part})
        for part, table in enumerate(tables)
    ]
    end = collection.finish_import if is_finished else collection.abandon_import
    return [*send[::-1], partial(end, import_id)]


@pytest.mark.parametrize("seed", range(6))
def test_no_byte_stays_or_comes_back_and_every_other_row_lands(cluster, seed):
    draw, crowd = random.Random(seed), Crowd(cluster, partitions=2)
    notes = crowd.points.annotate(f"{crowd.name}-notes")
    new = [f"{crowd.name}-imported-{letter}" for letter in "abcd"]
    purged, vectors = [crowd.names[0], new[0]], np.random.default_rng(seed).random((5, DIM), np.float32)
    ids, is_finished = [*purged, *new[1:]], [draw.random() < 0.75 for _ in range(2)]
    for name, vector in zip(purged, vectors, strict=False):
        crowd.written.setdefault(name, []).append(vector.tobytes())
    rows = pa.table({"id": ids, "vector": list(vectors)})
    named = pa.table({"id": ids, "representative": [new[1], new[1], purged[0], purged[1], new[1]]})
    imports = [
        steps_of(crowd.points, [rows[:2], rows[1:4], rows[4:]], is_finished[0]),
        steps_of(notes, [named[:3], named[2:]], is_finished[1]),
    ]

    def take_steps(count):
        for _ in range(count):
            if left := [each for each in imports if each]:
                draw.choice(left).pop(0)()
                time.sleep(draw.choice([0, 0, 0.3, 1, 6]))

    take_steps(draw.randrange(7))
    state = crowd.purge(purged)
    take_steps(draw.randrange(4))
    if draw.random() < 0.5:
        cluster.restart(draw.choice(cluster.slots("coordinator")).name)
    take_steps(draw.randrange(2))
    eventually(lambda: state()["state"] == "done", timeout=150)
    assert not crowd.left_of(purged)
    take_steps(7)
    assert not crowd.left_of(purged)
    assert crowd.ids() == {*crowd.names[1:], *new[1:] * is_finished[0]}
    assert list(entries(cluster, notes.name)) == [new[3]] * is_finished[1]
