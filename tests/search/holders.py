"""Histories of purges beside removed machines, replaced disks, stopped exports, late links and restores.

Whenever a purge says that it has settled, every disk and folder is searched at once, before any healing.
Whatever has a purged row then must be named by the purge.

python -m tests.search.holders SEED...
"""

import contextlib
import random
import shutil
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
from pytest import MonkeyPatch, raises

from medoid import Conflict
from medoid.coordinator.transfers import exporting
from medoid.protocol.exports import PUBLISH
from tests.search.users import patiently
from tests.simulator.world import World
from tests.support.annotating import entries
from tests.support.backups import back_up
from tests.support.cluster import Cluster, eventually
from tests.support.purging import People, nodes

_STEPS = {
    "purge": 4,
    "begin_purge": 2,
    "neglect": 2,
    "bring_back": 1.5,
    "swap_disk": 1,
    "clear": 1,
    "stop_export": 1.5,
    "annotate": 1,
    "link": 1.5,
    "back_up": 1.5,
    "restore": 2,
    "wait": 1,
}
_ROWS = 120


class Site:
    def __init__(self, cluster, draw):
        self._cluster, self._draw = cluster, draw
        self._people = People(cluster.client(), "people", partitions=6)
        self._left = [f"person-{number:03}" for number in range(_ROWS)]
        self._people.write(self._left)
        cluster.client().create_collection("images", 2).insert(np.arange(_ROWS), np.ones((_ROWS, 2)))
        self._away, self._shelved = None, {}
        """The node that is neglected, and by the name under which it must be known, each replaced disk."""
        self._linked, self._unlinked = {}, []
        """The annotations. Each linked one has the number of purges that came before."""
        self._purged, self._backup, self._number = [], None, 0
        (cluster.dir.parent / "exports").mkdir()
        cluster.client().allow_location(f"file://{cluster.dir.parent}/exports", team="admin", write=True)
        self.annotate()
        self.back_up()

    def purge(self):
        state, purged = self.begin_purge(), self._purged[-1]
        eventually(lambda: patiently(state)["state"] in ("waiting", "done"), 400, "the purge")
        info = patiently(state)
        unnamed = self._holders_of(purged) - set(info["waits_for_nodes"])
        assert not unnamed, f"the purge is {info['state']}, and does not name {unnamed}, which have its row"
        assert info["state"] == "done" or self._away or self._shelved or self._is_returning(info), info
        self._check_entries([purged])

    def begin_purge(self):
        self._purged.append(name := self._left.pop(self._draw.randrange(len(self._left))))
        path, call = "/v1/collections/people", self._cluster.transport().call
        reply = patiently(lambda: call("POST", f"{path}/deletes", message={"ids": [name], "purge": True}))
        return lambda: call("GET", f"{path}/purges/{reply['purges'][0]['purge']}")

    def neglect(self):
        """It may stay away for long enough to be removed."""
        if self._away:
            return self.wait()
        cluster = self._cluster
        cluster.wait_healthy(600)
        self._away = away = self._draw.choice(sorted(patiently(lambda: nodes(cluster))))
        self._draw.choice([cluster.kill, cluster.pause])(away)
        if self._draw.random() < 0.8:
            eventually(lambda: away not in patiently(lambda: nodes(cluster)), 400, "a dead node's removal")

    def bring_back(self):
        if away := self._away:
            self._cluster.resume(away)
            self._cluster.start(away)
            eventually(lambda: patiently(lambda: nodes(self._cluster)).get(away), 90, "its return")
            self._away = None

    def swap_disk(self):
        """Of the node that is away, or else of any."""
        cluster = self._cluster
        if not self._away:
            cluster.wait_healthy(600)
        self._away = name = self._away or self._draw.choice(sorted(patiently(lambda: nodes(cluster))))
        cluster.kill(name)
        folder = cluster.data_dir(name)
        known_as = f"{name}@{(folder / 'disk-id').read_text()[:8]}"
        shutil.move(folder.resolve(), shelf := cluster.dir / "shelf" / known_as)
        self._shelved[known_as] = shelf
        folder.unlink(missing_ok=True)
        (new := cluster.dir / "disks" / self._next("disk")).mkdir(parents=True)
        folder.symlink_to(new)
        self.bring_back()
        time.sleep(5)  # for the recovery manifest, which follows a change of the members

    def clear(self):
        for name in self._draw.sample(sorted(self._shelved), min(1, len(self._shelved))):
            shutil.rmtree(self._shelved.pop(name))
            self._cluster.run("nodes", "remove", name)

    def stop_export(self):
        self._await_erasing()
        folder = self._cluster.dir.parent / "exports" / self._next("export")
        with raises(Conflict, match="it is stopped"):
            patiently(lambda: self._cluster.client().submit_export("people", str(folder)).wait())
        time.sleep(5)

    def annotate(self):
        images = patiently(lambda: self._cluster.client().collection("images"))
        name = self._next("leaks")
        leaks = patiently(lambda: images.annotate(name))
        patiently(lambda: leaks.insert(np.arange(len(self._left)), nearest=np.array(self._left)))
        self._unlinked.append(name)

    def link(self):
        if not self._unlinked:
            self.annotate()
        name = self._unlinked.pop()
        leaks = patiently(lambda: self._cluster.client().collection(name))
        patiently(lambda: leaks.link("people"))
        self._linked[name] = len(self._purged)
        time.sleep(5)

    def back_up(self):
        file = self._cluster.dir / f"{self._next('backup')}.json"
        eventually(lambda: patiently(lambda: back_up(self._cluster, file)), 300, "a backup")
        self._backup = file

    def restore(self):
        cluster = self._cluster
        others = "coordinator", *(slot.name for slot in cluster.slots("node") if slot.name != self._away)
        cluster.kill(*others)
        cluster.wipe("etcd")
        cluster.start("etcd", *others)
        time.sleep(10)
        cluster.run("catalog", "restore", self._backup)
        left = {each.name for each in patiently(cluster.client().collections)}
        self._linked = {name: at for name, at in self._linked.items() if name in left}
        self._unlinked = [name for name in self._unlinked if name in left]

    def wait(self):
        time.sleep(self._draw.choice([1, 10, 70]))

    def check_the_end(self):
        """Once every disk is back or cleared, no row is left anywhere, and nothing is named."""
        self.bring_back()
        while self._shelved:
            self.clear()
        self._cluster.wait_healthy(600)
        eventually(lambda: "purge" not in str(self._cluster.status()["notes"]), 600, "the purges' end")
        self.purge()
        self._check_entries(self._purged)
        assert not any(map(self._holders_of, self._purged)), "purged rows are left"
        assert not self._cluster.status()["removed"]
        for line in self._cluster.log("node", "coordinator"):
            assert "Traceback" not in str(line), line

    def _await_erasing(self):
        eventually(lambda: "rewriting" not in str(self._cluster.status()["notes"]), 400, "the purges")

    def _is_returning(self, info):
        return all(patiently(lambda: nodes(self._cluster)).get(name) for name in info["waits_for_nodes"])

    def _holders_of(self, name):
        """By its vector and its note, since annotations that are not linked may have its ID."""
        needles, cluster = self._people.written[name], self._cluster
        places = {slot.name: cluster.data_dir(slot.name) for slot in cluster.slots("node")} | self._shelved
        places |= {each.name: each for each in (cluster.dir.parent / "exports").iterdir()}
        return {name for name, folder in places.items() if _has_any(folder, needles)}

    def _check_entries(self, purged):
        for name, linked_at in self._linked.items():
            later = set(purged).intersection(self._purged[linked_at:])
            found = {
                row["nearest"] for row in patiently(lambda name=name: entries(self._cluster, name)).values()
            }
            assert not found & later, f"{name} names the purged {found & later}"
            assert found >= set(self._left), f"{name} has lost other entries"

    def _next(self, kind):
        self._number += 1
        return f"{kind}-{self._number}"


def _has_any(folder, needles):
    for path in folder.resolve().rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            content = path.read_bytes()
            if path.suffix == ".parquet":
                content = str(pq.read_table(path)["note"].to_pylist()).encode()
            if any(needle in content for needle in needles):
                return True
    return False


def play(seed, folder, steps=14, tell=lambda _: None):
    (folder / "cluster").mkdir()
    draw, take = random.Random(seed), exporting._on_any_node

    async def stopping(run, step, target):
        if step is PUBLISH:
            raise Conflict("it is stopped")
        return await take(run, step, target)

    with (
        World(seed, 1000 * steps) as world,
        MonkeyPatch.context() as patch,
        Cluster(folder / "cluster") as cluster,
    ):
        with world.everywhere():
            patch.setattr(exporting, "_on_any_node", stopping)
        cluster.up(nodes=5, coordinators=draw.randint(1, 2), remove_after=60)
        (cluster.dir / "shelf").mkdir()
        site = Site(cluster, draw)
        weights = [usual * draw.choice([0.3, 1, 1, 2]) for usual in _STEPS.values()]
        for name in [*draw.choices(list(_STEPS), weights, k=steps), "purge", "check_the_end"]:
            tell(f"{time.monotonic():9.3f} {name}")
            getattr(site, name)()


if __name__ == "__main__":
    for each in sys.argv[1:]:
        with tempfile.TemporaryDirectory() as temporary:
            play(int(each), Path(temporary), tell=print)
        print(f"seed {each} kept every promise")
