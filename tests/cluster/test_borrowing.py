"""A root that reads partitions from their holders while it runs."""

import os

import numpy as np

import medoid
from medoid.tree.tuning import TUNING
from tests.support.cluster import Cluster, eventually
from tests.support.tuning import tuned

ROW = np.arange(20_000)
VECTORS = np.random.default_rng(0).standard_normal((210, 64), np.float32)[np.maximum(ROW % 10, 209 - ROW)]
WEIGHT = 1.0 + ROW % 3
OPTIONS = {"objective": "coverage", "threshold": 0.9, "merge_capacity": 3000, "weight": "w", "exclude": [7]}
SMALL = {"kept_numbers": 64_000, "kept_per_pick": 2, "rows": (2000, 2000), "small_rows": 2000}

# Every process of the cluster runs this first. While the file "held" exists, no root gets a share.
SETUP = f"""
import os, pathlib, time
from medoid.node.tasks.borrowing import Borrowed
from medoid.tree.tuning import TUNING

vars(TUNING).update({SMALL})
folder, borrow = pathlib.Path(__file__).parent, Borrowed.__call__

def held(self, partition):
    while (folder / "held").exists():
        (folder / f"waiting-{{os.getpid()}}").touch()
        time.sleep(0.05)
    return borrow(self, partition)

Borrowed.__call__ = held
"""


def test_an_ample_k_covers_every_row_though_a_holder_dies_before_the_root_reads(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(SETUP)
    (tmp_path / "held").touch()
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.env["PYTHONPATH"] = os.fspath(tmp_path)
        cluster.up(nodes=5, machines=5, cores=2)
        collection = cluster.client().create_collection("points", dim=64, partitions=12)
        collection.insert(ROW, VECTORS)
        collection.annotate("weights").insert(ROW, w=WEIGHT)
        job = collection.submit(300, with_=["weights"], **OPTIONS)
        waiting = {int(file.name[8:]) for file in eventually(lambda: list(tmp_path.glob("waiting-*")))}
        cluster.kill(
            next(each.name for each in cluster.slots("node") if cluster.pid(each.name) != min(waiting))
        )
        (tmp_path / "held").unlink()
        result = job.result()

    assert result.value == WEIGHT.sum() - WEIGHT[7]
    assert next(stage for stage in result.trace if stage.name == "root").bytes_moved > VECTORS.nbytes
    with tuned(TUNING, **SMALL):
        points = medoid.Points(VECTORS, attributes={"w": WEIGHT}, partitions=12, threads=2)
        assert result.ids == points.select(300, **OPTIONS).ids
