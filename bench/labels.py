"""The steps of `bench.fleet` on one box with hundreds of machine labels, few rows and one web server.

    python -m bench.labels --workers 800 join import snapshot filtered

It shows what grows with the number of machines, and needs about 60 MB for each.
"""

import argparse
import asyncio
import json
import os
import subprocess
import sys
import tempfile
import threading
from collections import Counter
from pathlib import Path

import psutil

import medoid
from bench.cluster import local_cluster
from bench.fleet import machine, steps
from bench.fleet.plan import Plan
from bench.scale import say, write_file


class OneServer(Plan):
    def port(self, number: int, service: str) -> int:
        return 7399


def serve(plan: Plan, folder: Path) -> None:
    data = plan.data
    for rows in map(plan.rows_of, plan.worker_numbers):
        write_file(folder, data, rows.start, rows.stop)
    loop = asyncio.new_event_loop()
    loop.run_until_complete(machine.serve_files(folder, plan.hosts, plan.port(0, "files")))
    threading.Thread(target=loop.run_forever, daemon=True).start()


def cpu_seconds(processes: list[dict]) -> Counter:
    total = Counter()
    for process in processes:
        if not psutil.pid_exists(process["pid"]):
            log = Path(os.environ["MEDOID_DIR"], "logs", f"{process['name']}.log")
            sys.exit(f"{process['name']} has ended:\n{log.read_text()[-3000:]}")
        total[process["role"]] += sum(psutil.Process(process["pid"]).cpu_times()[:2])
    return total


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("steps", nargs="+")
    for name, default in {"workers": 800, "points": 8_000_000, "partitions": 10_000, "limit": 200}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("-k", type=int, default=50_000)
    options = parser.parse_args()
    os.environ["PYTHONPATH"] = str(Path(__file__).parents[1])
    plan = OneServer("127.0.0.1", options.workers, 1, 1, options.points, 64, options.partitions, options.k)
    known = steps.steps(plan, seconds=20, per_hour=3_600) | {
        "idle": ["timeit", "-n1", "-r1", "__import__('time').sleep(15)"]
    }
    with tempfile.TemporaryDirectory() as folder, local_cluster(plan.workers, "--tls", "--timeout", "400"):
        serve(plan, Path(folder))
        medoid.Client().allow_location(steps.folders(plan)[0], team="admin")
        listed = subprocess.run([sys.executable, "-m", "medoid", "status", "--json"], capture_output=True)
        processes = json.loads(listed.stdout)["processes"]
        for name in options.steps:
            before = cpu_seconds(processes)
            steps.run_step(name, known[name], Path(folder), options.limit)
            used = cpu_seconds(processes) - before
            say("   CPU s: " + ", ".join(f"{role} {each:.1f}" for role, each in used.items()))


if __name__ == "__main__":
    main()
