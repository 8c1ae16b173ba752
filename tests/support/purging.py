"""Rows that are easy to find on a disk, and the ways in which a purge's catalog and files get lost."""

import asyncio
import contextlib
import secrets
import shutil
from unittest.mock import patch

import numpy as np
import pytest
import urllib3
from msgspec.structs import replace

from medoid.api.operations import RestoreOptions
from medoid.catalog import backups
from medoid.catalog.data import BLOBS, USED_NAMES
from medoid.catalog.holds import HOLDS, decode_hold, encode_hold
from medoid.coordinator.recovery import restoring as restores
from medoid.coordinator.steward import STEWARD
from medoid.errors import Unavailable
from tests.data.helpers import coordinator, copies
from tests.support.cluster import eventually

DIM = 16
NAMES = [f"person-{number:03}" for number in range(200)]
NODES = "data/node-*/"


class People:
    """Rows whose ID, vector and attribute are each easy to find on a disk."""

    def __init__(self, client, name, partitions=3, **options):
        self.points = client.create_collection(name, DIM, id_type="string", partitions=partitions, **options)
        self.written = {}
        self._random = np.random.default_rng(list(name.encode()))

    def write(self, names):
        vectors = self._random.normal(size=(len(names), DIM)).astype(np.float32)
        notes = [f"note-{self._random.bytes(8).hex()}" for _ in names]
        self.points.insert(names, vectors, note=notes)
        for name, vector, note in zip(names, vectors, notes, strict=True):
            self.written.setdefault(name, []).extend([vector.tobytes(), note.encode()])

    def ids(self, snapshot=None):
        pieces = self.points.read_rows(snapshot or self.points.snapshot().name)
        return {name for piece in pieces for name in piece["$id"].to_pylist()}


class Crowd(People):
    """Its IDs are no other collection's."""

    def __init__(self, cluster, **options):
        self.name, self._cluster = "c" + secrets.token_hex(4), cluster
        super().__init__(cluster.client(), self.name, **options)
        self.names = [f"{self.name}-{name}" for name in NAMES]
        self.write(self.names)

    def purge(self, names, **query):
        """Begins it, and returns what tells its state."""
        path, call = f"/v1/collections/{self.name}", self._cluster.transport().call
        reply = call("POST", f"{path}/deletes", message={"ids": names, "purge": True}, query=query)
        return lambda: call("GET", f"{path}/purges/{reply['purges'][0]['purge']}")

    def left_of(self, names):
        """The nodes that have any byte of the rows, and "recovery" if that location has."""
        needles = [needle for name in names for needle in (name.encode(), *self.written[name])]
        in_location = {"recovery"} if holders(self._cluster, needles, "recovery/") else set()
        return holders(self._cluster, needles, NODES) | in_location

    def restore(self, file, *options, away=()):
        """Loses the catalog first. Returns what the command said."""
        lose_catalog_without(self._cluster, *away)
        return restore(self._cluster, self, file, *options)

    def keep(self, k, **options):
        job = self.points.submit(k, columns=["note"], **options)
        job.keep()
        return job


def holders(cluster, needles, under=""):
    """The folders of the processes that have any of the bytes, in a file or a log."""
    found = set()
    for path in cluster.dir.glob(under + "**/*"):
        try:
            content = path.read_bytes() if path.is_file() else b""
        except FileNotFoundError:
            continue
        if any(needle in content for needle in needles):
            found.add(path.relative_to(cluster.dir).parts[1])
    return found


def nodes(cluster):
    return {each["name"]: each["up"] for each in cluster.transport().call("GET", "/v1/nodes")}


def lose_catalog_without(cluster, *absent, first=None):
    """The test's steward is in place from the start, since its taking over would start every node.

    `first` is given the new etcd before any coordinator runs.
    """

    def claim():
        async def put():
            async with cluster.etcd() as store:
                await store.txn((), [STEWARD.put("", "test")])
                if first:
                    await first(store)

        try:
            asyncio.run(put())
        except Unavailable:
            return False
        return True

    cluster.kill("coordinator", "node")
    cluster.wipe("etcd")
    cluster.start("etcd")
    eventually(claim, what="a new catalog")
    present = {slot.name for slot in cluster.slots("node")} - set(absent)
    cluster.start("coordinator", *present)

    def have_joined():
        with contextlib.suppress(Unavailable):  # the client waits only two seconds for a first answer
            return nodes(cluster).keys() == present

    eventually(have_joined, what="the other nodes")


def come_back(cluster):
    cluster.up()
    eventually(lambda: all(nodes(cluster).values()), what="the late nodes")


def restore(cluster, crowd, file, *options):
    said = cluster.run("catalog", "restore", file, *options).stdout
    crowd.points = cluster.client().collection(crowd.name)
    return said


def refusal(cluster, file):
    """Why a restore into the present catalog is refused. It has changed nothing."""
    said = cluster.run("catalog", "restore", file, code=2).stderr
    assert cluster.client().collections() == []
    return said


def restoring(cluster, file, **options):
    lose_catalog_without(cluster)
    return cluster.transport().request("POST", "/v1/catalog/restore", query=options, body=file.read_bytes())


def cut_short(cluster, file, **options):
    """A restore that stops just before its end."""

    async def run():
        async with coordinator(cluster) as data:
            await restores.restore(data, file.read_bytes(), RestoreOptions(**options))

    with patch.object(restores, "take_over", side_effect=ConnectionError), pytest.raises(ConnectionError):
        asyncio.run(run())


def stop_without(cluster, chosen):
    """Takes every copy of the chosen files out of reach, and returns what brings them back."""
    cluster.kill("coordinator", "node")
    hidden = {path: path.read_bytes() for path in copies(cluster) if chosen(path)}
    assert hidden
    for path in hidden:
        path.unlink()

    def bring_back():
        cluster.kill("coordinator", "node")
        for path, content in hidden.items():
            path.write_bytes(content)

    return bring_back


def lose_everywhere(cluster, name):
    """As `stop_without`, for a file that the recovery location loses too."""
    bring_back = stop_without(cluster, lambda path: path.stem == name)
    (copy,) = cluster.home.recovery.rglob(name)
    copy.unlink()
    return bring_back


def assert_waits(cluster, path, message):
    headers = {"Authorization": f"Bearer {cluster.token}"}
    reply = urllib3.request("POST", cluster.urls[0] + path, json=message, headers=headers, timeout=60)
    assert (reply.status, "until the restore is finished" in reply.json()["error"]) == (503, True)


def scan(cluster, table, under=""):
    async def read():
        async with cluster.etcd() as store:
            return await table.scan(store, under)

    return asyncio.run(read())


def file_under(cluster, prefix):
    return scan(cluster, BLOBS, prefix)[-1].record.name


def problems(cluster):
    def read():
        found = cluster.client().status().problems
        return not any("could not be read" in each or "does not answer" in each for each in found) and [found]

    return " ".join(*eventually(read, what="the whole status"))


def await_copies(cluster, steward):
    eventually(lambda: steward.do("mend") or "copies are missing" not in problems(cluster))


def collect_garbage(steward):
    async def run():
        async with steward.steward() as (data, acting):
            for _ in range(4):
                await data.clock.advance(20, 3600)
                await acting._mend()

    asyncio.run(run())


def forget_the_names(cluster, backup):
    """Release 0.3.0 kept none, of a backup's collections or of those that it dropped."""

    async def forget():
        async with coordinator(cluster) as data:
            label, files = decode_hold(await data.blobs.read(HOLDS + backup))
            await data.context.etcd.txn((), [BLOBS.delete(HOLDS + backup), USED_NAMES.delete_under("")])
            await data.blobs.put(
                HOLDS + backup, encode_hold(replace(label, collections={}, begun=None), files)
            )

    asyncio.run(forget())


def as_release_2_wrote_them(cluster, *files):
    """It had no recovery location and no roll, and its backups named no nodes."""
    for file in files:
        backup = replace(backups.decode(file.read_bytes()), nodes=[], recovery=None)
        file.write_bytes(backups.encode(backup))
    stop_without(cluster, lambda path: "-roll-" in path.name)
    shutil.rmtree(cluster.home.recovery)


def put_back(cluster, node, image):
    cluster.wipe(node)
    shutil.copytree(image, cluster.data_dir(node))


def go_as_far_as_possible(steward):
    """For purges that must wait."""
    steward.do(*["purge"] * 6)
    collect_garbage(steward)
    steward.do("purge")
