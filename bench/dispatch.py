"""All that jobs cost a coordinator on 1,000 nodes and 125 machines, which one box plays: see `bench.crowd`.

python -m bench.dispatch

The coordinators, etcd, the plan, its reports and the client are real. The steward's upkeep is given apart.
"""

import argparse
import statistics
import time

import medoid
from bench.cluster import command, load, local_cluster
from bench.corpus import Corpus
from bench.crowd import crowd
from bench.scale import cpu_of
from medoid.cli.status import look
from medoid.client.layout import Home
from medoid.net.security import AUTHORITY, SECRET

_OWN_NODES = 3  # the fewest with which a cluster starts
_RESTING = 20.0  # seconds; two of the steward's rounds


def coordinators() -> list:
    return [each for each in look().processes if each.role == "coordinator"]


def fill(nodes: int, partitions: int, rows: int) -> None:
    command("status", "--nodes", nodes + _OWN_NODES, "--wait")
    for verb in "drain", "remove":
        command("nodes", verb, *(f"node-{number}" for number in range(_OWN_NODES)))
    collection = medoid.Client().create_collection("tiny", dim=64, partitions=partitions)
    load("tiny", Corpus(partitions * rows), writers=1)
    collection.snapshot("v1")


def upkeep(processes: list) -> list[float]:
    before = [cpu_of(process.pid) for process in processes]
    time.sleep(_RESTING)
    return [(cpu_of(process.pid) - cpu) / _RESTING for process, cpu in zip(processes, before, strict=True)]


def measure(driver, sizes: list[int], repeats: int, where: str | None) -> None:
    credentials = Home().credentials
    client = medoid.Client(driver.url, (credentials / SECRET).read_text(), ca_file=credentials / AUTHORITY)
    collection = client.collection("tiny")
    for k in sizes:
        runs = []
        for _ in range(1 + repeats):  # the first is computed
            before, began = cpu_of(driver.pid), time.perf_counter()
            result = collection.select(k, snapshot="v1", where=where, recompute=True)
            seconds = time.perf_counter() - began
            time.sleep(0.3)  # for the release of its outputs
            runs.append((cpu_of(driver.pid) - before, seconds))
        cpu, seconds = zip(*runs[1:], strict=True)
        stages = ", ".join(f"{stage.name} {stage.tasks} in {stage.seconds:.2f}" for stage in result.trace)
        print(
            f"k = {k:,}: {statistics.median(cpu):.2f} CPU s ({min(cpu):.2f} to {max(cpu):.2f}) "
            f"in {statistics.median(seconds):.2f} s; {stages}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--machines", type=int, default=125)
    parser.add_argument("--cores", type=int, default=8, help="and nodes, of each machine")
    parser.add_argument("--partitions", type=int, help="default: one for each node")
    parser.add_argument("--where")
    parser.add_argument("--rows", type=int, default=2_000, help="in each partition")
    parser.add_argument("-k", type=int, nargs="+", default=[100, 50_000])
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    with local_cluster(_OWN_NODES, "--coordinators", 2, "--tls"):
        processes, home = coordinators(), Home()
        with crowd(
            options.machines,
            options.cores,
            home.folder / "crowd",
            tuple(p.url for p in processes),
            home.credentials,
        ):
            nodes = options.machines * options.cores
            fill(nodes, options.partitions or nodes, options.rows)
            resting = upkeep(processes)
            print(f"at rest: {min(resting):.3f} CPU s a second, and {max(resting):.3f} for the steward")
            measure(processes[resting.index(min(resting))], options.k, options.repeats, options.where)


if __name__ == "__main__":
    main()
