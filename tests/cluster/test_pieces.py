"""Mergers that pull the sample while they run."""

import os
from pathlib import Path

import pytest

import medoid
from bench.corpus import Corpus
from tests.support.cluster import Cluster, eventually
from tests.support.room import with_little_room

DATA = Corpus(12_000)
OPTIONS = {"objective": "coverage", "threshold": 0.9, "merge_capacity": 5000}

# Every process of the cluster runs this first. While the file "held" exists, no task gets its next piece.
SETUP = """
import os, pathlib, runpy, time
from medoid.node.tasks.pieces import Pieces

runpy.run_path({room!r})["with_little_room"](setattr, 6000, is_routed=False)
folder, pull = pathlib.Path(__file__).parent, Pieces.__getitem__

def held(self, part):
    while (folder / "held").exists():
        (folder / f"waiting-{{os.getpid()}}").touch()
        time.sleep(0.05)
    return pull(self, part)

Pieces.__getitem__ = held
"""


@pytest.mark.parametrize(("routing", "least"), [("region", None), ("hash", None), ("region", 10)])
def test_pieces_give_the_same_subset_though_a_node_dies_between_them(tmp_path, monkeypatch, routing, least):
    options = OPTIONS | {"routing": routing, "min_gain": least}
    room = Path(with_little_room.__code__.co_filename)
    (tmp_path / "sitecustomize.py").write_text(SETUP.format(room=str(room)))
    (tmp_path / "held").touch()
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.env["PYTHONPATH"] = os.fspath(tmp_path)
        cluster.up(nodes=4, machines=4, cores=2)
        collection = cluster.client().create_collection("points", dim=64, partitions=12)
        for ids, vectors, _ in DATA.batches(50_000):
            collection.insert(ids, vectors)
        job = collection.submit(20, **options)
        waiting = {int(file.name[8:]) for file in eventually(lambda: list(tmp_path.glob("waiting-*")))}
        cluster.kill(
            next(slot.name for slot in cluster.slots("node") if cluster.pid(slot.name) != min(waiting))
        )
        (tmp_path / "held").unlink()
        result = job.result()

    stages = {stage.name: stage for stage in result.trace}
    merging = stages["root" if least else "merge"]
    assert "in pieces" in merging.reason
    assert stages["leaf"].retries and merging.bytes_moved > 8 * 12_000 * 64 * 4
    with_little_room(monkeypatch.setattr, 6000, is_routed=False)
    assert result.ids == medoid.select(DATA[:], 20, partitions=12, threads=2, **options).ids
