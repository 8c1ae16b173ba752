"""Saving a stopped cluster's data, and putting it under a new cluster.

nodes.tar.xz     the nodes' data folders
recovery.tar.xz  the recovery location, from format 5 on
catalog.jsonl    etcd's keys and values, byte for byte, in the order of the revisions that created them
"""

import asyncio
import json
import tarfile
from base64 import b64decode, b64encode

from medoid.net.peers import open_session

NODES = 4
# These describe one cluster's processes and ports, and each process writes its own again.
_OF_PROCESSES = ("/medoid/nodes", "/medoid/known-coordinators/", "/medoid/etcd-", "/medoid/witness/")
_LONG_LEASED = "/medoid/transfers/", "/medoid/finished-purges/"  # other leases end with their process


def save(cluster, folder):
    """Kills the coordinators and nodes first, as a crash would."""
    cluster.kill("coordinator", "node")
    with tarfile.open(folder / "nodes.tar.xz", "w:xz") as archive:
        for slot in cluster.slots("node"):
            archive.add(cluster.data_dir(slot.name), slot.name, filter=_without_owner)
    with tarfile.open(folder / "recovery.tar.xz", "w:xz") as archive:
        for catalog in cluster.home.recovery.iterdir():
            archive.add(catalog, catalog.name, filter=_without_owner)
    records = sorted(_lasting_records(cluster), key=lambda record: record["created"])
    (folder / "catalog.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))


def load_files(cluster, folder):
    cluster.kill("coordinator")
    cluster.wipe("node")
    _unpack(folder / "nodes.tar.xz", cluster.dir / "data")
    if (location := folder / "recovery.tar.xz").exists():
        _unpack(location, cluster.home.recovery)


def read_files(archive):
    with tarfile.open(archive) as opened:
        return {each.name: opened.extractfile(each).read() for each in opened if each.isfile()}


def _unpack(archive, target):
    for name, content in read_files(archive).items():
        (target / name).parent.mkdir(parents=True, exist_ok=True)
        (target / name).write_bytes(content)


def load_catalog(cluster, folder):
    """Into a cluster that is unused, and whose coordinators are stopped."""
    records = read_catalog(folder)
    # Batches count as unsealed if their revision is past their head's, so etcd must first get that far.
    padding = [("kv/put", {"key": _encoded("padding")})] * records[-1]["created"]
    puts = [("kv/put", {"key": _encoded(each["key"]), "value": _encoded(each["value"])}) for each in records]
    _call(cluster, [*padding, ("kv/deleterange", {"key": _encoded("padding")}), *puts])


def read_catalog(folder):
    return [json.loads(line) for line in (folder / "catalog.jsonl").read_text().splitlines()]


def _lasting_records(cluster):
    (reply,) = _call(
        cluster, [("kv/range", {"key": _encoded("/medoid/"), "range_end": _encoded("/medoid0")})]
    )
    for pair in reply["kvs"]:
        key, value = b64decode(pair["key"]).decode(), b64decode(pair["value"]).decode()
        if ("lease" not in pair or key.startswith(_LONG_LEASED)) and not key.startswith(_OF_PROCESSES):
            yield {"created": int(pair["create_revision"]), "key": key, "value": value}


def _call(cluster, requests):
    """Straight to etcd, since the product's client would add and remove each value's digest."""

    async def send():
        replies, url = [], cluster.url("etcd-0")
        async with open_session(cluster.security) as session:
            for path, body in requests:
                async with session.post(f"{url}/v3/{path}", json=body, raise_for_status=True) as reply:
                    replies.append(await reply.json())
        return replies

    return asyncio.run(send())


def _encoded(text):
    return b64encode(text.encode()).decode()


def _without_owner(member):
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member
