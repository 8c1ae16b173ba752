"""Whatever fails under `dedup`, `match` or `--save-as`, each row gets the verdict that it gets in process."""

import numpy as np
import pyarrow as pa
import pytest

import medoid
from tests.support.copies import assert_covers, with_copies

VECTORS, OTHERS = np.split(with_copies(60_500, 32)[0], [60_000])
IDS = np.arange(len(VECTORS))
REQUEST = {"prefer": "score", "where": "score > 0"}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    cluster = start_shared_cluster(nodes=4, coordinators=2)
    rows = cluster.client().create_collection("rows", 32, partitions=8)
    rows.insert(IDS, VECTORS)
    rows.annotate("scores").insert(IDS, score=IDS % 50)
    rows.snapshot("v1")
    return cluster


@pytest.mark.parametrize(
    ("fault", "target", "stage"),
    [("kill", "m1", "cover"), ("pause", "m2", "settle"), ("restart", "coordinator", "settle")],
)
def test_the_verdicts_are_whole_and_the_same(cluster, fault, target, stage):
    def strike(info):
        rows.insert([len(IDS) + len(seen)], OTHERS[:1])
        seen.append(stage in [each.name for each in info.trace])
        if seen[-1] and not any(seen[:-1]):
            getattr(cluster, fault)(target)

    client, seen = cluster.client(), []
    rows, here = client.collection("rows"), medoid.Points(VECTORS, attributes={"score": IDS % 50})
    jobs = {
        "unique": rows.submit_dedup(
            0.95, snapshot="v1", with_="scores", save_as=f"unique-{fault}", **REQUEST
        ),
        "new": rows.submit_match(OTHERS, below=0.95, snapshot="v1", save_as=f"new-{fault}"),
    }
    try:
        found = {name: job.wait(progress=strike).to_arrow() for name, job in jobs.items()}
    finally:
        cluster.resume(target)
        cluster.up()
    assert_covers(found["unique"], VECTORS, 0.95, IDS[IDS % 50 > 0])
    assert found["unique"].equals(here.dedup(0.95, **REQUEST).to_arrow())
    assert found["new"].equals(here.match(OTHERS, below=0.95).to_arrow())
    for name, table in found.items():
        saved = client.collection(f"{name}-{fault}")
        entries = pa.concat_tables(saved.read_rows(saved.snapshot().name)).rename_columns({"$id": "id"})
        assert entries.select(table.column_names).equals(table)
