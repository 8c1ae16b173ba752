"""A collection that has just split, so that its partitions still share files, with a write unsealed.

python -m tests.golden.split      records it; read 'Later releases' in docs/formats.md first
"""

import asyncio
import json
import tempfile
from pathlib import Path

import numpy as np

from tests.data.helpers import coordinator, shares_files
from tests.golden import folder
from tests.support.cluster import Cluster

FOLDER = Path(__file__).with_name("format-2-split")
WRITES = {"one": range(90), "two": range(60, 180), "eight": range(150, 700), None: range(650, 720)}
"""The IDs that are written before each snapshot. Its name is its partition count."""


def vectors(ids, write):
    return np.array([[number + 1, write] for number in ids], np.float32)


def expected_rows():
    rows = {}
    for write, (snapshot, ids) in enumerate(WRITES.items()):
        rows = rows | dict(zip(ids, vectors(ids, write).tolist(), strict=True))
        yield snapshot, rows


async def _shares_files(cluster):
    async with coordinator(cluster) as data:
        collection = (await data.collections.get("grown")).record
        head = await data.layouts.head(collection)
        return shares_files(await data.layouts.load(collection.uid, head.record))


def main():
    FOLDER.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory() as home, Cluster(home) as cluster:
        collection, digests = (
            cluster.up(nodes=folder.NODES).client().create_collection("grown", 2, split_at=100),
            {},
        )
        for write, (snapshot, ids) in enumerate(WRITES.items()):
            collection.insert(ids, vectors(ids, write))
            if snapshot:
                digests[snapshot] = collection.snapshot(snapshot).digest
        folder.save(cluster, FOLDER)
        cluster.start("node")
        assert asyncio.run(_shares_files(cluster)), "compaction came first: run it again"
    (FOLDER / "digests.json").write_text(json.dumps(digests) + "\n")


if __name__ == "__main__":
    main()
