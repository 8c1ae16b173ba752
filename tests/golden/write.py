"""Record this version's data folder and subsets. Read 'Later releases' in docs/formats.md first.

python -m tests.golden.write [data] [subsets]      (default: both)
"""

import asyncio
import json
import sys
import tempfile
from pathlib import Path

import msgspec

from medoid.catalog.records import FORMAT
from tests.data.helpers import coordinator
from tests.golden import folder, history, subsets
from tests.support.cluster import Cluster, eventually

FOLDER = Path(__file__).with_name(f"format-{FORMAT}")


def write_subsets():
    lines = (json.dumps(subsets.answer(case), separators=(",", ":")) + "\n" for case in subsets.CASES)
    subsets.RECORD.write_text("".join(lines))


def write_data():
    FOLDER.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory() as home, Cluster(home) as cluster:
        cluster.up(nodes=folder.NODES)
        token, revoked = (
            cluster.run("token", "create", "--team", "curators", "--role", "write").stdout.strip()
            for _ in range(2)
        )
        cluster.run("token", "revoke", revoked)
        client = cluster.client(token)
        client.create_collection("dropped", dim=2).drop()
        _leave_an_import_unfinished(cluster, client)
        unsealed = {name: write_through_last_snapshot(client, name) for name in history.COLLECTIONS}
        client.collection("words").delete_snapshot(history.DELETED_SNAPSHOT)
        eventually(
            lambda: all(each.pruned.epoch for each in layout_of(cluster, "words").tablets), 120, "a merge"
        )
        jobs = [
            client.collection("numbers").submit(
                20, snapshot="second", given=[10, 20], where="score > 150", columns=["label"], seed=1
            ),
            client.collection("words").submit(10, objective="rbf"),
        ]
        answers = {
            "token": token,
            "revoked_token": revoked,
            "results": [json.loads(job.wait().to_json()) for job in jobs],
            "snapshots": {name: client.collection(name).snapshots() for name in history.COLLECTIONS},
        }
        cluster.run("catalog", "backup", FOLDER / "backup.json")
        assert all(len(each.segments) > 1 for each in layout_of(cluster, "numbers").tablets)
        for name, steps in unsealed.items():
            play(client.collection(name), steps)
        folder.save(cluster, FOLDER)
    batches = [each for each in folder.read_catalog(FOLDER) if each["key"].startswith("/medoid/batches/")]
    assert len(batches) == sum(map(len, unsealed.values())), "a seal came between the last writes"
    (FOLDER / "answers.json").write_bytes(msgspec.json.encode(answers) + b"\n")


def write_through_last_snapshot(client, name):
    """Returns the steps that are left."""
    steps = history.STEPS[name]
    stop = max(at for at, step in enumerate(steps, 1) if isinstance(step, str))
    play(client.create_collection(name, **history.COLLECTIONS[name]), steps[:stop])
    return steps[stop:]


def play(collection, steps):
    for step in steps:
        if isinstance(step, history.Insert):
            collection.insert(history.table(collection.name, step), id_column="id", vector_column="vector")
        elif isinstance(step, history.Delete):
            collection.delete(history.ids(collection.name, step.rows), find_snapshots=False)
        else:
            collection.snapshot(step)


def _leave_an_import_unfinished(cluster, client):
    client.create_collection("arriving", dim=2, partitions=1)
    http, path = cluster.transport(), "/v1/collections/arriving"
    begun = http.call("POST", f"{path}/imports", message={"fingerprint": "two parts"})
    rows = {"rows": [{"id": 1, "vector": [1, 0]}]}
    http.call("POST", f"{path}/rows", message=rows, query={"import_id": begun["import_id"], "part": 1})


def layout_of(cluster, name):
    async def read():
        async with coordinator(cluster) as data:
            collection = (await data.collections.get(name)).record
            return await data.layouts.load(collection.uid, (await data.layouts.head(collection)).record)

    return asyncio.run(read())


if __name__ == "__main__":
    writers = {"data": write_data, "subsets": write_subsets}
    if not set(sys.argv[1:]) <= writers.keys():
        sys.exit(__doc__)
    for part in sys.argv[1:] or writers:
        writers[part]()
