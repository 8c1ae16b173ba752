"""The commit of an import, on collections whose tablets differ from its stage's."""

import random

import numpy as np
import pyarrow as pa
import pytest

import medoid
from medoid.api.collections import BeginImport
from medoid.rows.schema import from_matrix

pytestmark = pytest.mark.simulated


def table(values):
    ids = list(values)
    vectors = np.array([[1, one % 7, values[one] % 5] for one in ids], "f4")
    return pa.table({"id": ids, "vector": from_matrix(vectors), "v": list(values.values())})


def values(collection, snapshot):
    found = collection.read_rows(snapshot.name)
    return {row["$id"]: row["v"] for rows in found for row in rows.to_pylist()}


@pytest.mark.parametrize("seed", range(4))
def test_changes_count_in_the_order_of_their_starts_while_partitions_double(cluster, seed):
    client, pick = medoid.Client(cluster.urls, cluster.token), random.Random(seed)
    images = client.create_collection(f"doubling-{seed}", 3, partitions=1 + seed, split_at=100)
    log, running, snapshots = {}, {}, []

    def some(now):
        return dict.fromkeys(pick.sample(range(40 * now), pick.choice([3, 30, 20 * now])), now)

    def expected():
        rows = {one: value for _, change in sorted(log.items()) for one, value in change.items()}
        return {one: value for one, value in rows.items() if value is not None}

    def finish(import_id):
        began, parts = running.pop(import_id)
        own = {one: value for _, part in sorted(parts.items()) for one, value in part.items()}
        later = {one for start, change in log.items() if start > began for one in change}
        assert images.finish_import(import_id).gave_way == len(own.keys() & later)
        log[began] = own

    for now in range(1, 60):
        step = pick.choice(["insert", "delete", "begin", "part", "part", "part", "finish", "snapshot"])
        import_id = pick.choice(sorted(running, key=lambda each: running[each][0])) if running else None
        if step == "insert":
            log[now] = some(now)
            images.insert(table(log[now]))
        elif step == "delete":
            log[now] = dict.fromkeys(some(now))
            images.delete(list(log[now]), find_snapshots=False)
        elif step == "begin" or (step == "part" and not running):
            running[images.begin_import(BeginImport(fingerprint=str(now))).import_id] = now, {}
        elif step == "part":
            part = running[import_id][1][number := pick.randrange(1 << 30)] = some(now)
            images.send_rows(table(part), {"import_id": import_id, "part": number})
        elif step == "finish" and running:
            finish(import_id)
        elif step == "snapshot":
            snapshots.append((images.snapshot(), expected()))
    for import_id in list(running):
        finish(import_id)
    snapshots.append((last := images.snapshot(), expected()))
    for snapshot, rows in snapshots:
        assert (snapshot.rows, values(images, snapshot)) == (len(rows), rows)
    alike = client.create_collection(f"alike-{seed}", 3, partitions=last.partitions)
    alike.insert(table(expected()))
    assert alike.snapshot().digest == last.digest
