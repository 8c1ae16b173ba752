"""A collection on a real cluster, driven over plain HTTP, beside a model of what it should hold."""

import asyncio
import contextlib
import os
import secrets

import numpy as np
import pyarrow as pa

from medoid.api.jobs import ARROW
from medoid.catalog.lease import Lease
from medoid.coordinator.context import Context, CoordinatorConfig
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.writes.overtaking import DECIDE
from medoid.coordinator.members import Members
from medoid.net.peers import Peers
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.schema import from_matrix, to_matrix
from medoid.storage.location import Location
from tests.support import no_location

DIM = 8


class Tracked:
    def __init__(self, cluster, partitions=7, dim=DIM, seed=0, **options):
        self.cluster = cluster
        self.http = cluster.transport()
        self.name = "c" + secrets.token_hex(4)
        self.path = f"/v1/collections/{self.name}"
        self.dim = dim
        self.rows = {}
        self.snapshots = {}
        self.random = np.random.default_rng(seed)
        message = {
            "name": self.name,
            "dim": dim,
            "partitions": partitions,
            "request_id": self.name,
            **options,
        }
        self.info = self.http.call("POST", "/v1/collections", message=message)

    def call(self, method, path="", message=None, **options):
        return self.http.call(method, self.path + path, message=message, **options)

    def vectors(self, count):
        return self.random.normal(size=(count, self.dim)).astype(np.float32)

    def send(self, ids, vectors, attributes=None, patience=None, **query):
        table = pa.table({"id": pa.array(ids), "vector": from_matrix(vectors), **(attributes or {})})
        body, headers = memoryview(encode_table(table)), {"Content-Type": ARROW}
        return self.call("POST", "/rows", body=body, headers=headers, query=query, patience=patience)

    def insert(self, ids, attributes=None, **query):
        ids, vectors = list(ids), self.vectors(len(ids))
        self.send(ids, vectors, attributes, **(query or {"request_id": secrets.token_hex(8)}))
        self.rows.update(zip(ids, map(bytes, vectors), strict=True))

    def delete(self, ids):
        reply = self.call("POST", "/deletes", {"ids": list(ids)}, query={"request_id": secrets.token_hex(8)})
        for one in ids:
            self.rows.pop(one, None)
        return reply

    def snapshot(self, name=None, **options):
        """An automatic snapshot unless it is named."""
        info = self.call("POST", "/snapshots", {"name": name, "request_id": secrets.token_hex(8), **options})
        assert info["rows"] == len(self.rows)
        self.snapshots[info["name"]] = dict(self.rows)
        return info["name"]

    def export(self, name, **options):
        path = f"{self.path}/snapshots/{name}/rows"
        return decode_table(self.http.request("GET", path, headers={"Accept": ARROW}, **options).data)

    def check(self, *names):
        """The snapshots, or else a fresh one and all earlier ones, hold exactly what they should."""
        if not names:
            self.snapshot()
        for name in names or self.snapshots:
            table = self.export(name)
            ids, vectors = table["$id"].to_pylist(), to_matrix(table["$vector"]) if len(table) else []
            assert len(ids) == len(self.snapshots[name])
            assert dict(zip(ids, map(bytes, vectors), strict=True)) == self.snapshots[name]

    def layout(self):
        async def read():
            async with coordinator(self.cluster) as data:
                collection = (await data.collections.get(self.name)).record
                return await data.layouts.load(collection.uid, (await data.layouts.head(collection)).record)

        return asyncio.run(read())


class _WithoutWriteLeaders(Peers):
    """Each seems to have ended its term, so this process commits, and a test can hold those commits back."""

    async def call(self, url, rpc, *arguments, **options):
        if rpc is DECIDE:
            return None
        return await super().call(url, rpc, *arguments, **options)


@contextlib.asynccontextmanager
async def coordinator(cluster, url="", **settings):
    """One more coordinator's data plane, in this process, with no lease and nothing in the background."""
    settings.setdefault(
        "recovery", Location.at(str(cluster.home.recovery or cluster.dir / no_location.FOLDER))
    )
    config = CoordinatorConfig(
        name="test", machine="test", url=url, etcd=(), security=cluster.security, **settings
    )
    async with cluster.etcd() as store, _WithoutWriteLeaders(cluster.security) as peers:
        members = Members(store, peers)
        await members.refresh()
        data = Data(Context(config=config, etcd=store, lease=Lease(store), peers=peers, members=members))
        if cluster.home.recovery is None:
            data.rolls.__class__ = no_location.RollsOnNodes
        yield data


def shares_files(layout):
    """Whether compaction has yet to give every part of a split its own segments."""
    return any(segment.shared for segment, _ in layout.stored())


def flip(path):
    """Change one bit, and leave the file's times as they were."""
    before, data = path.stat(), bytearray(path.read_bytes())
    data[len(data) * 3 // 4] ^= 1
    with path.open("r+b") as file:
        file.write(data)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def copies(cluster, kind="", nodes=("node",)):
    """The paths of the nodes' files of one kind, such as "segment"."""
    folders = [cluster.data_dir(slot.name) / "files" for slot in cluster.slots(*nodes)]
    return [path for folder in folders for path in folder.glob(f"*-{kind}*.[0-9]*")]


class Staged:
    """An import over HTTP. Its rows enter the collection's model when it finishes."""

    def __init__(self, tracked, fingerprint="files"):
        self.tracked, self.rows, self._parts = tracked, {}, 0
        self.id = tracked.call("POST", "/imports", {"fingerprint": fingerprint})["import_id"]

    def send(self, ids, **attributes):
        ids, vectors = list(ids), self.tracked.vectors(len(ids))
        self.tracked.send(ids, vectors, attributes, import_id=self.id, part=self._parts)
        self.rows |= zip(ids, map(bytes, vectors), strict=True)
        self._parts += 1
        return self

    def finish(self, but=()):
        done = self.tracked.call("POST", f"/imports/{self.id}/finish")
        self.tracked.rows |= {one: vector for one, vector in self.rows.items() if one not in but}
        return done
