"""After a purge no disk, snapshot, result or backup has the rows, and all else is as it was."""

import json
from pathlib import Path

import pytest

from medoid.errors import Forbidden, NotFound, Unavailable
from tests.data.helpers import copies
from tests.golden import folder, history
from tests.support.cluster import eventually, team_client
from tests.support.purging import People, holders
from tests.support.stored import FOR_EVER, reopen, rows

pytestmark = pytest.mark.simulated


def test_a_purge_reaches_every_file_result_backup_and_absent_node(start_cluster, tmp_path):
    cluster = start_cluster(nodes=4, coordinators=2)
    client, others = cluster.client(), [f"other-{number}" for number in range(300)]
    people, bystanders = People(client, "people"), People(client, "bystanders")
    points, secret = people.points, ["gone-early", "overwritten", "picked", "unsealed"]
    bystanders.write(["picked"])
    people.write(others)
    clean = points.submit(5, snapshot=points.snapshot("before").name, columns=["note"])
    clean.keep()
    cluster.run("catalog", "backup", tmp_path / "clean.json", "--keep=5")
    people.write(secret[:3])
    points.snapshot("with")
    people.write(["overwritten"])
    points.delete(["gone-early"])
    jobs = [
        points.submit(302, columns=["note"]),
        points.submit_score(["picked"], snapshot="with", columns=["note"]),
    ]
    jobs[0].keep()
    jobs[1].wait()
    bystanders.write(["picked"])
    cluster.run("catalog", "backup", tmp_path / "guilty.json")
    people.write(secret[3:])
    needles = [needle for name in secret for needle in people.written[name]]
    assert holders(cluster, needles) >= {"node-0", "node-1", "node-2"}
    with pytest.raises(Forbidden):
        team_client(cluster).collection("people").delete(secret, purge=True)

    cluster.kill("node-1")
    (tmp_path / "ids.txt").write_text("\n".join(secret))
    (info,) = cluster.json("delete", "people", "--ids", tmp_path / "ids.txt", "--purge")["purges"]
    assert (info["state"], info["waits_for_nodes"], info["named"]) == ("waiting", ["node-1"], ["with"])
    assert (info["snapshots"], info["results"], len(info["backups"])) == (2, 2, 1)
    assert holders(cluster, needles) == {"node-1"}
    assert "purges are unfinished" in cluster.run("status", code=3).stdout
    for job in jobs:
        with pytest.raises(NotFound, match="erased by a purge"):
            client.job(job.id).wait()
    with pytest.raises(NotFound, match="purged"):
        points.select(1, snapshot="with")
    assert people.ids() == people.ids("before") == set(others)
    assert points.snapshot().digest == points.snapshot_info("before").digest
    assert sum(map(len, clean.assignments())) == len(others)

    people.write(["picked"])  # a new row, which the unfinished purge must leave alone
    cluster.restart("coordinator")
    cluster.up()
    path = f"/v1/collections/people/purges/{info['purge']}"
    eventually(lambda: cluster.transport().call("GET", path)["state"] == "done", 180, "the purge")
    assert not holders(cluster, needles)
    assert not [path for path in copies(cluster, "segment") if b"overwritten" in path.read_bytes()]
    assert people.ids() == {*others, "picked"}

    for backup in "guilty.json", "clean.json":
        cluster.down()
        cluster.wipe("etcd")
        restored = cluster.up().run("catalog", "restore", tmp_path / backup)
        people.points, bystanders.points = map(cluster.client().collection, ("people", "bystanders"))
        assert (people.ids(), bystanders.ids()) == (set(others), {"picked"}), restored.stdout


def test_a_purge_of_old_data_waits_for_a_backup_that_does_not_say_whose_files_it_keeps(start_cluster):
    stored = Path(history.__file__).with_name("format-1")
    cluster = reopen(start_cluster(nodes=folder.NODES), stored, job_ttl=FOR_EVER)
    words, before = cluster.client().collection("words"), rows(cluster, "words")
    purged = sorted(before.keys() & history.expected_rows("words")["second"].keys())[:3]
    with pytest.raises(Unavailable, match="catalog release"):
        words.delete(purged, purge=True)
    assert rows(cluster, "words") == {name: row for name, row in before.items() if name not in purged}
    assert rows(cluster, "numbers", "second") == history.expected_rows("numbers")["second"]
    recorded = json.loads((stored / "answers.json").read_bytes())["results"]
    assert [cluster.client().job(each["job"]).info.state for each in recorded] == ["done", "refused"]
    cluster.run("catalog", "release")
    eventually(lambda: "purges" not in cluster.run("status", code=None).stdout, what="the purge")
