"""Format 7: staged imports and their turns, a table's versions, updated verdicts, refreshes and teams.

python -m tests.golden.staged      records it, and only release 0.7.0 may
"""

import json
import shutil
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from medoid.catalog.records import FORMAT
from tests.golden import folder
from tests.golden.unfinished import as_table, numbered_rows
from tests.support.cluster import Cluster
from tests.support.lake import Delta
from tests.support.stored import rows

FOLDER = Path(__file__).with_name("format-7-staged")
TABLE = FOLDER / "delta"
TEAM = {"team": "curators", "share": 2.5, "disk": 1 << 30}

FIRST = numbered_rows(range(200), 1)
FIRST[199] = FIRST[0] | {"id": 199}  # for `dedup` to find
CORRECTED = numbered_rows(range(195, 199), 2) | {200: FIRST[1] | {"id": 200}}
"""A second import into `photos`, after which its verdicts were updated."""

VERSIONS = numbered_rows(range(10), 3), numbered_rows(range(5, 12), 4)
"""Of the Delta table. `lake` has the first, and an insert."""
OWN = numbered_rows([1, 50], 5)

BEFORE = numbered_rows(range(4), 6)
"""What `halted` had when its import began."""
PARTS = numbered_rows(range(2, 10), 7), numbered_rows(range(8, 14), 8)
"""That import has sent both. The backup came between them."""
OVERTAKING, DELETED, PURGED = numbered_rows([5], 9), 6, 7
"""These began later, and so the import must give way to them."""
ENTRIES = {number: {"id": number, "representative": number + 5} for number in range(4)}
"""An unfinished import into `twins`, which annotates `halted`. One names the purged row."""
UNFINISHED = {"halted": PARTS, "twins": (ENTRIES,)}


def run_import(cluster, name, parts):
    """Begins or resumes it, and leaves it unfinished."""
    http, path = cluster.transport(), f"/v1/collections/{name}"
    import_id = http.call("POST", f"{path}/imports", message={"fingerprint": name})["import_id"]
    for number, part in enumerate(parts, 1):
        query = {"import_id": import_id, "part": number}
        http.call("POST", f"{path}/rows", message={"rows": [*part.values()]}, query=query)
    return import_id


def _import(client, name, some, scratch):
    pq.write_table(as_table(some), file := scratch / f"{name}-{min(some)}.parquet")
    client.import_files(name, file, as_given=True)
    return client.collection(name)


def _judge_and_refresh(cluster, scratch):
    photos = _import(client := cluster.client(), "photos", FIRST, scratch)
    photos.snapshot("first")
    photos.dedup(0.99999, snapshot="first", save_as="unique")
    client.collection("unique").snapshot("first")
    earlier = photos.select(20, snapshot="first")
    _import(client, "photos", CORRECTED, scratch).snapshot("second")
    photos.dedup(update="unique", snapshot="second")
    client.collection("unique").snapshot("second")
    jobs = (
        photos.select(refresh=earlier.job, snapshot="second"),
        photos.select(5, snapshot="second", given_from=as_table(OWN), priority="low"),
    )
    for each in jobs:
        cluster.run("jobs", "keep", each.job)
    return {
        "kept": [json.loads(client.job(each.job).wait().to_json()) for each in jobs],
        "verdicts": {name: [*rows(cluster, "unique", name).values()] for name in ("first", "second")},
        "digests": {name: photos.snapshot_info(name).digest for name in ("first", "second")},
    }


def _import_a_table(client, scratch):
    table = Delta(scratch / "delta", as_table(VERSIONS[0]))
    client.import_files("lake", table.path)
    client.collection("lake").insert(as_table(OWN))
    client.collection("lake").snapshot("first")
    table.overwrite(as_table(VERSIONS[1]))
    shutil.copytree(table.path, TABLE)


def _begin_imports(cluster, scratch):
    halted = _import(cluster.client(), "halted", BEFORE, scratch)
    halted.annotate("twins").insert(pa.table({"id": [20], "representative": [0]}))
    begun = {name: run_import(cluster, name, parts[:1]) for name, parts in UNFINISHED.items()}
    halted.insert(as_table(OVERTAKING))
    halted.delete([DELETED])
    halted.delete([PURGED], purge=True)
    return begun


def main():
    assert FORMAT == 7
    shutil.rmtree(FOLDER, ignore_errors=True)
    FOLDER.mkdir()
    with tempfile.TemporaryDirectory() as home, Cluster(Path(home, "cluster")) as cluster:
        client, scratch = cluster.up(nodes=folder.NODES, coordinators=1).client(), Path(home)
        client.set_team(**TEAM)
        create = "token", "create", "--team", TEAM["team"], "--role", "read", "--expires"
        tokens = {span: cluster.run(*create, span).stdout.strip() for span in ("1s", "36500d")}
        _import_a_table(client, scratch)
        answers = {"tokens": tokens, "imports": _begin_imports(cluster, scratch)}
        answers |= _judge_and_refresh(cluster, scratch)
        cluster.run("catalog", "backup", FOLDER / "backup.json")
        run_import(cluster, "halted", PARTS)
        folder.save(cluster, FOLDER)
    (FOLDER / "answers.json").write_text(json.dumps(answers) + "\n")


if __name__ == "__main__":
    main()
