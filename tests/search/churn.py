"""A simulated hour in which a machine is destroyed, and a new one added, every 30 s. Nobody removes any.

    python -m tests.search.churn [--minutes 60] [--collections 1000] [--machines 12]

Meanwhile rows are written and jobs run, also on compute-only nodes that come and go. At the end every row is
read, and the cluster must be healthy. An hour takes nearly two hours. `--rest` slows the steward
down to a round in so many seconds, which is harder on repair, and quicker to simulate.
"""

import argparse
import itertools
import math
import random
import statistics
import tempfile
import time
from pathlib import Path

from pytest import MonkeyPatch

from medoid.cli.launcher.planning import Wishes, plan
from medoid.coordinator import steward
from medoid.rows.schema import ID, VECTOR
from tests.search.model import DIM, cosine_value, vectors
from tests.simulator.world import World
from tests.support.backups import back_up
from tests.support.cluster import Cluster
from tests.support.compute_nodes import offload_any_task

_ROWS = 12  # in each write
_REMOVE_AFTER = 120  # seconds


def play(folder, minutes, collections, machines, coordinators, every, rest, seed, tell=lambda _: None):
    draw, versions = random.Random(seed), itertools.count(step=_ROWS)
    with World(seed, 10**6) as world, MonkeyPatch.context() as patch, Cluster(folder) as cluster:
        offload_any_task(world, patch)
        if rest:
            with world.everywhere():
                patch.setattr(steward, "_rest_since", lambda *_: rest)
        cluster.up(
            nodes=machines,
            compute_nodes=2,
            coordinators=coordinators,
            remove_after=_REMOVE_AFTER,
            backup_every=900,
        )
        client, rows, seconds = cluster.client(), {}, []

        def write(points):
            new = list(range(first := next(versions), first + _ROWS))
            points.insert(new, vectors(new))
            rows[points] = rows.get(points, []) + new

        for number in range(collections):
            write(client.create_collection(f"c{number}", DIM, partitions=1 if number else machines))
        alive, everything = [slot.name for slot in cluster.layout.nodes(compute_only=False)], list(rows)
        for points in everything:
            points.snapshot("first")
        back_up(cluster, folder / "backup.json")  # its files are kept to the end
        began = time.monotonic()
        for turn in range(1, 60 * minutes // every + 1):
            cluster.wipe(alive.pop(draw.randrange(len(alive))))  # etcd and the coordinators stay
            new = plan(cluster.home, Wishes(nodes=machines + turn)).nodes(compute_only=False)[-1].name
            cluster.start(new)
            alive.append(new)
            draw.choice([cluster.kill, cluster.start])(draw.choice(["compute-0", "compute-1"]))
            while time.monotonic() < began + turn * every:
                write(points := draw.choices(everything, [1 / (1 + at) for at in range(collections)])[0])
                asked, result = time.monotonic(), points.select(3)
                seconds.append(time.monotonic() - asked)
                assert result.points == len(rows[points])
                assert math.isclose(result.value, cosine_value(rows[points], result.ids), rel_tol=1e-9)
                time.sleep(3)
            if not turn % 10:
                found = client.status()
                members = sum(each.role == "node" and not each.compute_only for each in found.processes)
                tell(
                    f"{turn} replaced: {members} members, {len(found.removed)} removed, {len(seconds)} jobs "
                    f"(median {statistics.median(seconds):.2f} s, slowest {max(seconds):.2f} s); "
                    f"{found.problems}; needs a person: {found.needs_person}"
                )
        ended = time.monotonic()
        found = client.status(wait=True, timeout=_REMOVE_AFTER + 120)
        tell(f"healthy {time.monotonic() - ended:.0f} s after the last replacement's turn")
        assert {each.name for each in found.processes if each.role == "node" and not each.compute_only} == {
            *alive
        }
        for points, written in rows.items():
            pieces = [piece.to_pydict() for piece in points.read_rows(points.snapshot().name)]
            held = {key: vector for it in pieces for key, vector in zip(it[ID], it[VECTOR], strict=True)}
            assert held == dict(zip(written, vectors(written).tolist(), strict=True)), points.name
        for line in cluster.log("node", "coordinator"):
            assert "Traceback" not in str(line), line
        tell(f"all {sum(map(len, rows.values())):,} rows of {collections:,} collections are as written")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    defaults = {"minutes": 60, "collections": 1000, "machines": 12, "coordinators": 2, "every": 30}
    for name, default in (defaults | {"rest": 0, "seed": 0}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    with tempfile.TemporaryDirectory() as folder:
        play(Path(folder), **vars(parser.parse_args()), tell=lambda line: print(line, flush=True))


if __name__ == "__main__":
    main()
