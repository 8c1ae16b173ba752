"""What snapshots cost, and how a cluster does with a week's jobs and snapshots in its catalog.

python -m bench.week snapshots --rows 400000 --dim 768 --count 40
python -m bench.week records --jobs 168000
"""

import argparse
import asyncio
import contextlib
import os
import shutil
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterator
from functools import partial

import numpy as np
import psutil
from msgspec.structs import replace

import medoid
from bench.cluster import command, local_cluster
from bench.storage import report, status, timed
from medoid.catalog import etcd
from medoid.catalog import records as etcd_records
from medoid.catalog.data import BLOBS, HEADS, LAST_JOBS, SNAPSHOTS, File
from medoid.catalog.etcd import Etcd, Op
from medoid.catalog.jobs import JOBS, job_blob, storing
from medoid.catalog.layout import manifest_name
from medoid.client.layout import Home
from medoid.net.peers import open_session
from medoid.net.security import load_security

WEEK, SETTLE = 7 * 86_400, 120
_LINKS = 50_000  # to one file; ext4 allows 65,000


def node_bytes() -> int:
    total = 0
    for path in Home().folder.glob("data/node-*/files/*"):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


def snapshots(rows: int, dim: int, count: int) -> None:
    random = np.random.default_rng(0)
    points = medoid.Client().create_collection("c", dim, vector_type="float16", expected_rows=rows)
    for start in range(0, rows, 50_000):
        ids = np.arange(start, min(start + 50_000, rows))
        points.insert(ids, random.standard_normal((len(ids), dim), np.float32).astype(np.float16))
    points.snapshot("loaded")
    time.sleep(SETTLE)
    before, seconds = node_bytes(), []
    for row in range(rows, rows + count):
        points.insert([row], random.normal(size=(1, dim)).astype(np.float16))
        seconds.append(timed(lambda: points.snapshot(f"v{row}")))  # noqa: B023
    report("a named snapshot after one new row", seconds)
    at_once = node_bytes() - before
    time.sleep(SETTLE)
    print(
        f"each added {at_once / count / 1e6:.3f} MB, and kept {(node_bytes() - before) / count / 1e6:.3f} MB"
    )


@contextlib.asynccontextmanager
async def catalog() -> AsyncIterator[Etcd]:
    home = Home()
    layout = home.read()
    async with open_session(load_security(home.credentials, layout.tls)) as session:
        yield Etcd([layout.url(slot) for slot in layout.slots if slot.role == "etcd"][:3], session)


def linked(file: File, nodes: list[str], count: int) -> Iterator[File]:
    """As many files with the same bytes, each on three nodes. They are hard links, to spare the disk."""
    data = Home().folder / "data"
    original = next(data.glob(f"node-*/files/{file.name}.*"))
    for number in range(count):
        if not (3 * number) % (_LINKS - _LINKS % 3):
            source = shutil.copy(original, data / f"{file.name}-{number}")
        copy = replace(
            file,
            name=f"{file.name}-{number}",
            holders=tuple(nodes[(number + at) % len(nodes)] for at in range(3)),
        )
        for node in copy.holders:
            os.link(source, data / node / "files" / (copy.name + original.suffix))
        yield copy


async def repeat_job(job: str, count: int) -> None:
    """Store what the job left, as often as if it had run all week, each time on a new snapshot."""
    nodes = [process["name"] for process in status()["processes"] if process["role"] == "node"]
    async with catalog() as store:
        record = (await JOBS.get(store, job)).record
        uid, snapshot = record.collection_uid, (await SNAPSHOTS.get(store, record.snapshot_key)).record
        names = job_blob(record.info, "result"), manifest_name(uid, snapshot.epoch)
        files = [linked((await BLOBS.get(store, name)).record, nodes, count) for name in names]
        head = await HEADS.get(store, uid)
        first = head.record.epoch + 1
        await store.txn([], [HEADS.put(uid, replace(head.record, epoch=first + count))])
        await store.txn(
            [], [BLOBS.put(manifest_name(uid, first + count), (await BLOBS.get(store, names[1])).record)]
        )

        def records() -> Iterator[Op]:
            for epoch, (result, manifest) in enumerate(zip(*files, strict=True), first):
                taken = replace(snapshot, name=f"auto-{uid[:6]}-{epoch}", epoch=epoch)
                age = 0.99 * WEEK * (first + count - epoch) / count
                info = replace(
                    record.info, job=f"{epoch:024}", snapshot=taken.name, submitted=time.time() - age
                )
                again = replace(record, info=info, digest=f"{epoch:032}")
                yield etcd.only_if(
                    [],
                    [
                        *storing(again),
                        etcd.put(f"results/{again.digest}", etcd_records.encode(info.job)),
                        SNAPSHOTS.put(again.snapshot_key, taken),
                        LAST_JOBS.put(again.snapshot_key, info.job),
                        BLOBS.put(job_blob(info, "result"), result),
                        BLOBS.put(manifest_name(uid, epoch), manifest),
                    ],
                )

        await store.in_batches(records())


def small_collection() -> medoid.Collection:
    points = medoid.Client().create_collection("c", 16, partitions=4)
    points.insert(range(10_000), np.random.default_rng(0).normal(size=(10_000, 16)), source="web")
    return points


def ordinary_work(clusters: dict[str, medoid.Collection], seconds: float) -> None:
    """On each cluster in turn, so that all meet the same noise."""
    times, end = defaultdict(list), time.monotonic() + seconds
    while time.monotonic() < end:
        for name, points in clusters.items():
            vector = np.random.default_rng().normal(size=(1, 16))
            times["insert", name].append(timed(partial(points.insert, [0], vector)))
            start = time.perf_counter()
            job = points.submit(10)
            times["submit on a fresh snapshot", name].append(time.perf_counter() - start)
            job.wait()
            times["whole job", name].append(time.perf_counter() - start)
    for key in sorted(times):
        report(", ".join(key), times[key])


def records(count: int, nodes: int) -> None:
    points = small_collection()
    job = points.select(10, where="source in ('web', 'books')").job
    print(f"storing {count:,} jobs and snapshots: {timed(lambda: asyncio.run(repeat_job(job, count))):.0f} s")
    time.sleep(SETTLE / 2)
    own = os.environ["MEDOID_DIR"]
    with local_cluster(nodes):
        ordinary_work({"with the records": points, "on an empty cluster": small_collection()}, 90)
    os.environ["MEDOID_DIR"] = own
    backup = Home().folder / "backup.json"
    for what, work in {
        "jobs list": medoid.Client().jobs,
        "snapshot list": points.snapshots,
        "delete, naming the snapshots": lambda: points.delete([1]),
        "one snapshot's details": lambda: points.snapshot_info(points.snapshot().name),
        "status": status,
        "backup": lambda: command("catalog", "backup", backup),
    }.items():
        print(f"{what}: {timed(work):.2f} s")
    now = status()
    gauges = {
        each["name"]: each["value"]
        for each in now["gauges"]
        if each["labels"].get("kind", "catalog") == "catalog"
    }
    memory = max(
        psutil.Process(each["pid"]).memory_info().rss
        for each in now["processes"]
        if each["role"] == "coordinator"
    )
    print(f"healthy: {now['healthy']} {now['problems']}")
    sizes = {"largest coordinator": memory, "backup": backup.stat().st_size}
    sizes |= {"etcd's file": gauges["catalog_bytes"], "counted in the quota": gauges["team_bytes"]}
    print("; ".join(f"{what} {size / 1e6:.0f} MB" for what, size in sizes.items()))

    def expire() -> None:
        while medoid.Client().jobs() or asyncio.run(any_snapshot()):
            time.sleep(1)

    command("down")
    command("up", "--job-ttl", 1, "--snapshot-ttl", 1)
    print(f"expiry of them all: {timed(expire):.0f} s")
    command("down")
    for folder in Home().folder.glob("data/etcd-*"):
        shutil.rmtree(folder)
    command("up", "--job-ttl", WEEK, "--snapshot-ttl", WEEK)
    print(f"restore: {timed(lambda: command('catalog', 'restore', backup)):.0f} s")
    print(f"  of {len(medoid.Client().collection('c').snapshots()):,} snapshots")


async def any_snapshot() -> bool:
    async with catalog() as store:
        return bool((await store.txn((), [SNAPSHOTS.read_under("", limit=1)])).reads[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["snapshots", "records"])
    for name, default in {"nodes": 8, "rows": 400_000, "dim": 768, "count": 40, "jobs": 168_000}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    with local_cluster(args.nodes):
        snapshots(args.rows, args.dim, args.count) if args.what == "snapshots" else records(
            args.jobs, args.nodes
        )


if __name__ == "__main__":
    main()
