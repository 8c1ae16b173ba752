"""Small inserts: one caller's wait, and the goodput of many, while another team reads a snapshot.

python -m bench.inserts --callers 32,400,1600 --teams 8 --rows 20 --dim 64

Each team has a collection, and team n has 1/n of the first one's callers.
"""

import argparse
import asyncio
import contextlib
import itertools
import random
import resource
import secrets
import time
from collections import Counter

import aiohttp
import msgspec
import numpy as np
import uvloop

import medoid
from bench.cluster import local_cluster
from medoid.client.discovery import connect

WARM = 3.0  # seconds


class Crowd:
    def __init__(self, teams: int, rows: int, dim: int) -> None:
        self.admin = connect()
        self.vectors = np.random.default_rng().standard_normal((rows, dim), dtype="float32")
        self.tokens = {f"team{number}": self._token(f"team{number}") for number in range(teams)}
        self.collections = {
            team: medoid.Client(self.admin.urls, token).create_collection(team, dim)
            for team, token in self.tokens.items()
        }
        self.quiet = medoid.Client(self.admin.urls, self._token("quiet")).create_collection("quiet", dim)
        self.acknowledged: dict[str, set[int]] = {team: set() for team in self.tokens}
        self.ids = itertools.count()

    def _token(self, team: str) -> str:
        return self.admin.call("POST", "/v1/tokens", message={"team": team, "role": "write"})["token"]

    def alone(self) -> str:
        waits = []
        for _ in range(300):
            began = time.monotonic()
            self.quiet.insert([next(self.ids) for _ in self.vectors], self.vectors)
            waits.append(1000 * (time.monotonic() - began))
        self.quiet.snapshot("v1")
        return f"alone: median {np.median(waits):.1f} ms, p99 {np.percentile(waits, 99):.1f} ms"

    async def together(self, callers: int, seconds: float) -> str:
        began, answers, waits, reads = time.monotonic(), Counter[int](), [0.0], [0.0]
        vectors = [msgspec.Raw(msgspec.json.encode(vector)) for vector in self.vectors.tolist()]

        async def insert(session: aiohttp.ClientSession, url: str, team: str) -> None:
            await asyncio.sleep(random.random())
            while (sent := time.monotonic()) < began + seconds:
                ids, status = [next(self.ids) for _ in vectors], 0
                rows = [{"id": one, "vector": vector} for one, vector in zip(ids, vectors, strict=True)]
                with contextlib.suppress(aiohttp.ClientError, OSError):
                    async with session.post(
                        f"{url}/v1/collections/{team}/rows?request_id={secrets.token_hex(8)}",
                        data=msgspec.json.encode({"rows": rows}),
                        headers={"Authorization": f"Bearer {self.tokens[team]}"},
                    ) as reply:
                        await reply.read()
                        status = reply.status
                waits.append(time.monotonic() - sent)
                answers[status] += began + WARM < time.monotonic() < began + seconds
                if status == 200:
                    self.acknowledged[team].update(ids)
                else:
                    await asyncio.sleep(random.uniform(1, 1.5))

        def read() -> None:
            while (sent := time.monotonic()) < began + seconds:
                with contextlib.suppress(medoid.Unavailable):
                    list(self.quiet.read_rows("v1"))
                reads.append(time.monotonic() - sent)
                time.sleep(0.5)

        teams = random.choices(list(self.tokens), [1 / (n + 1) for n in range(len(self.tokens))], k=callers)
        connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout(total=30)
        async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
            inserting = (insert(session, *each) for each in zip(itertools.cycle(self.admin.urls), teams))
            await asyncio.gather(asyncio.to_thread(read), *inserting)
        return (
            f"{callers} callers: answers {dict(answers)}, p99 {np.percentile(waits, 99):.2f} s; the other "
            f"team's read: median {np.median(reads):.2f} s, longest {max(reads):.2f} s; "
            f"{answers[200] / (seconds - WARM):.1f} inserts/s"
        )

    def check(self) -> None:
        for team, collection in self.collections.items():
            tables = collection.read_rows(collection.snapshot().name)
            assert self.acknowledged[team] <= {one for table in tables for one in table["$id"].to_pylist()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--callers", default="32,400,1600")
    for name, default in ("nodes", 4), ("teams", 1), ("rows", 1), ("dim", 64), ("seconds", 15):
        parser.add_argument(f"--{name}", type=int, default=default)
    asked = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (most := resource.getrlimit(resource.RLIMIT_NOFILE)[1], most))
    with local_cluster(asked.nodes):
        crowd = Crowd(asked.teams, asked.rows, asked.dim)
        print(crowd.alone(), flush=True)
        for callers in filter(None, asked.callers.split(",")):
            print(uvloop.run(crowd.together(int(callers), asked.seconds)), flush=True)
        crowd.check()


if __name__ == "__main__":
    main()
