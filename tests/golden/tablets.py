"""All that format 5 adds: tablets and a tail, annotations, verdicts, transfers and the recovery location.

python -m tests.golden.tablets      records it; read 'Later releases' in docs/formats.md first
"""

import asyncio
import json
import os
import shutil
import tempfile
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from medoid.catalog.data import BATCHES
from medoid.catalog.purges import PURGES
from medoid.coordinator.recovery.automatic_backups import AutomaticBackups
from tests.data.helpers import copies
from tests.golden import folder, history, write
from tests.golden.inputs import vectors
from tests.support.cluster import Cluster, eventually
from tests.support.purging import scan
from tests.support.stepping import Stepper

FOLDER = Path(__file__).with_name("format-5-tablets")
NODES = 10  # a tail needs more than eight tablets
IMPORTED = {number: {"id": number, "vector": [number + 1.0, 7.0]} for number in range(5)}
PEOPLE, PURGED, BEGUN = range(12), 0, 1
REPRESENTATIVES = {4: PURGED, 5: BEGUN, 6: 2, 7: BEGUN}
CORRECTED = {7: 2}
"""After the backups, so the second purge takes that entry from them alone."""


def spread_rows(numbers, version, width=1):
    matrix = vectors(version, len(numbers), 4, "float32").tolist()
    return {
        number: {"id": number, "vector": vector, "note": str(version) * width}
        for number, vector in zip(numbers, matrix, strict=True)
    }


FIRST, TRICKLE, DELETED = spread_rows(range(300), 1), spread_rows(range(280, 340), 2), range(10)
BULK = spread_rows(range(320, 420), 3, width=3000)
SCORES = {number: {"id": number, "score": number % 7 / 4} for number in range(0, 340, 2)}
LATE_SCORE, UNSCORED = {"id": 1, "score": 9.5}, 20


def note(number):
    return f"the note of person {number}."


def copy_file(parent):
    file = shutil.copy(FOLDER / "imported.parquet", parent)
    os.utime(file, (1_700_000_000,) * 2)
    return file


def verdicts_of(job):
    found = job.wait()
    return {"result": json.loads(found.to_json()), "rows": pa.concat_tables(found.tables()).to_pydict()}


def _insert(cluster, name, rows):
    cluster.transport().call("POST", f"/v1/collections/{name}/rows", message={"rows": list(rows)})


def _lose_a_write(cluster):
    lossy = cluster.client().create_collection("lossy", 2, partitions=1)
    lossy.insert([1], [[1, 0]])
    lossy.snapshot()
    lossy.insert([2], [[0, 1]])
    (batch,) = scan(cluster, BATCHES, lossy.info.uid)
    for path in copies(cluster):
        if path.name.startswith(batch.record.file.name):
            path.unlink()
    eventually(lambda: cluster.client().status().losses)
    return lossy.accept_loss()


def _cut_and_trickle(cluster, steward):
    """More nodes give the partitions other homes, which cuts the tablets."""
    spread = cluster.client().create_collection("spread", 4, partitions=20)
    _insert(cluster, "spread", FIRST.values())
    spread.snapshot("first")
    cluster.up(nodes=NODES)
    eventually(lambda: steward.do("mend") or len(write.layout_of(cluster, "spread").tablets) >= NODES)
    _insert(cluster, "spread", TRICKLE.values())
    spread.delete(DELETED)
    spread.snapshot("trickled")


def _run_jobs(cluster):
    spread = cluster.client().collection("spread")
    quality = spread.annotate("quality")
    _insert(cluster, "quality", SCORES.values())
    quality.snapshot("scored")
    options = {"snapshot": "trickled", "with_": "quality@scored", "where": "score >= 1"}
    jobs = [
        spread.submit_dedup(0.95, prefer="score", save_as="unique", **options),
        spread.submit_match("spread@first", top=20, **options),
        spread.submit_downsample("30%", **options),
    ]
    (kept := spread.submit(5, **options)).keep()
    return {"verdicts": {job.id: verdicts_of(job) for job in jobs}, "kept": json.loads(kept.wait().to_json())}


def _transfer(client, location):
    location.mkdir()
    pq.write_table(pa.Table.from_pylist(list(IMPORTED.values())), FOLDER / "imported.parquet")
    allowed = client.allow_location(str(location), team="admin", write=True)
    client.import_files("imported", file := copy_file(location), read_by="nodes")
    client.export("imported", location / "out", write_by="nodes")
    return {"locations": allowed, "transfers": client.transfers(), "file": str(file)}


def _name_representatives(cluster, pairs):
    _insert(cluster, "twins", ({"id": own, "representative": other} for own, other in pairs.items()))


def _purge(cluster, number):
    cluster.transport().call(
        "POST", "/v1/collections/people/deletes", message={"ids": [number], "purge": True}
    )


async def _back_up_automatically(steward):
    async with steward.steward(grace=60) as (data, _):
        await AutomaticBackups(data)._make(data.clock.time.catalog)


def main():
    FOLDER.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory() as home, Cluster(Path(home, "cluster")) as cluster:
        steward = Stepper(cluster.up(nodes=folder.NODES, coordinators=1)).take_over()
        client = cluster.client()
        answers = {"loss": _lose_a_write(cluster)}
        _cut_and_trickle(cluster, steward)
        answers |= _run_jobs(cluster) | _transfer(client, Path(home, "files"))
        people = client.create_collection("people", 2, partitions=1)
        people.insert(PEOPLE, [[number + 1, 7] for number in PEOPLE], note=list(map(note, PEOPLE)))
        people.annotate("twins")
        _name_representatives(cluster, REPRESENTATIVES)
        unsealed = {name: write.write_through_last_snapshot(client, name) for name in history.COLLECTIONS}
        answers["digests"] = {
            name: {each.name: each.digest for each in client.collection(name).snapshots()}
            for name in ("spread", "quality", *history.COLLECTIONS)
        }
        cluster.run("catalog", "backup", FOLDER / "backup.json")
        asyncio.run(_back_up_automatically(steward))

        _purge(cluster, PURGED)
        steward.until()
        _name_representatives(cluster, CORRECTED)
        _purge(cluster, BEGUN)
        eventually(lambda: steward.do("purge") or any(each.record.scope for each in scan(cluster, PURGES)))

        for name, steps in unsealed.items():
            write.play(client.collection(name), steps)
        _insert(cluster, "quality", [LATE_SCORE])
        client.collection("quality").delete([UNSCORED], find_snapshots=False)
        _insert(cluster, "spread", BULK.values())
        steward.hand_back()
        segments = [segment for segment, _ in write.layout_of(cluster, "spread").stored()]
        assert {each.is_tail for each in segments if each.shared} == {True, False}, "a tail, and a cut tablet"
        folder.save(cluster, FOLDER)
    (FOLDER / "answers.json").write_bytes(msgspec.json.encode(answers) + b"\n")


if __name__ == "__main__":
    main()
