"""Format 8: copies that note their first epoch, links that end, a table's bar and a disk that has left.

python -m tests.golden.linked      records it, and only release 0.8.0 may
"""

import json
import os
import shutil
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from medoid.catalog.records import FORMAT
from tests.golden import folder
from tests.golden.unfinished import as_table, numbered_rows
from tests.support.cluster import Cluster, eventually
from tests.support.importing import left_unfinished
from tests.support.lake import Delta
from tests.support.stored import rows

FOLDER = Path(__file__).with_name("format-8-linked")
TABLE = FOLDER / "delta"

PHOTOS = numbered_rows(range(100), 1) | numbered_rows(range(10), 3)
"""An earlier import of the first ten gave way to these, so its commit copied them after their `dedup`."""

VECTORS = np.eye(12, dtype=np.float32)
"""Of `images`, with the IDs from 100 on."""
SETS = {"exam": range(3), "quiz": range(4, 9), "poll": range(9, 12)}
"""Which of those each has, with the IDs from 0 on."""
BLOCKED, PURGED = 108, 107
LEAKS = {104: 0, 105: 1, 106: 2}
"""Matched against `exam`, and updated against `quiz`, without the image that `notes` blocks."""
OVERLAP = {110: 1, 111: 2}
"""Matched against `poll`, whose first row was then purged."""

LAKE = numbered_rows(range(6), 4)
BARRED = 1, 2
"""Purged before and after the last import of the Delta table, which still has them."""

FILED = numbered_rows(range(5), 5)
"""A file had these, then others, whose import is unfinished, and then these again."""


def _replace_a_disk(cluster, scratch):
    """Returns the old disk's name, and what puts the new one where `folder.save` looks."""
    cluster.kill("node-3")
    (own := cluster.data_dir("node-3")).rename(scratch / "old-disk")
    (new := scratch / "new-disk").mkdir()
    own.symlink_to(new)
    cluster.start("node-3")
    (departed,) = eventually(lambda: cluster.status().get("removed"), 120, "the old disk's record")
    cluster.wait_healthy()

    def move_in():
        cluster.kill("coordinator", "node")
        own.unlink()
        new.rename(own)

    return departed["name"], move_in


def _overtake_an_import(client, scratch):
    (photos := client.create_collection("photos", 4)).insert(as_table(numbered_rows(range(100), 1)))
    pq.write_table(as_table(numbered_rows(range(10), 2)), file := scratch / "overtaken.parquet")
    with left_unfinished():
        client.import_files("photos", file, as_given=True)
    photos.insert(as_table(numbered_rows(range(10), 3)))
    photos.dedup(0.99999, save_as="unique")
    assert client.import_files("photos", file, as_given=True).gave_way == 10
    return photos.snapshot("copied").digest


def _match_and_purge(client):
    (images := client.create_collection("images", 12)).insert(range(100, 112), VECTORS, rank=range(12))
    for name, own in SETS.items():
        client.create_collection(name, 12).insert(range(len(own)), VECTORS[own])
    images.annotate("notes").insert([BLOCKED], is_blocked=True)
    images.match("exam", above=0.9, with_="notes", where="is_blocked is null", save_as="leaks")
    client.collection("leaks").snapshot("of-exam")
    images.match("quiz", update="leaks")
    images.match("poll", above=0.9, save_as="overlap")
    client.collection("overlap").link("exam")
    images.delete([PURGED], purge=True)
    client.collection("poll").delete([0], purge=True)


def _follow_a_table(client, scratch):
    table = Delta(scratch / "delta", as_table(LAKE))
    for one in BARRED:
        client.import_files("lake", table.path)
        client.collection("lake").delete([one], purge=True)
    shutil.copytree(table.path, TABLE)


def _pass_over_a_file(client, scratch):
    def load(some, time):
        pq.write_table(as_table(some), file := scratch / "filed.parquet")
        os.utime(file, (time, time))
        return client.import_files("filed", file, skip_known=True)

    load(FILED, 1e9)
    with left_unfinished():
        load(numbered_rows(range(7), 6), 2e9)
    assert load(FILED, 1e9).known_files == 1
    return client.collection("filed").imports()[0].import_id


def _keep_a_job(cluster):
    outside = pa.table({"id": [0, 1], "vector": list(VECTORS[:2])})
    job = cluster.client().collection("images").submit(3, given_from=outside)
    job.keep()
    return {
        "kept": json.loads(job.wait().to_json()),
        "columns": cluster.run("jobs", "result", job.id, "--columns", "rank").stdout,
    }


def main():
    assert FORMAT == 8
    shutil.rmtree(FOLDER, ignore_errors=True)
    FOLDER.mkdir()
    with tempfile.TemporaryDirectory() as home, Cluster(Path(home, "cluster")) as cluster:
        client, scratch = cluster.up(nodes=folder.NODES, coordinators=1).client(), Path(home)
        _match_and_purge(client)
        departed, move_in = _replace_a_disk(cluster, scratch)
        _follow_a_table(client, scratch)
        answers = {"departed": departed, "import": _pass_over_a_file(client, scratch)} | _keep_a_job(cluster)
        answers["digest"] = _overtake_an_import(client, scratch)
        answers["verdicts"] = [*rows(cluster, "unique").values()]
        cluster.run("catalog", "backup", FOLDER / "backup.json")
        move_in()
        folder.save(cluster, FOLDER)
    (FOLDER / "answers.json").write_text(json.dumps(answers) + "\n")


if __name__ == "__main__":
    main()
