"""The teams' traffic on a new cluster on this box, perhaps while one of its machines fails.

    python -m bench.mix --nodes 32 --points 6400000 --partitions 32 --strike pause

An earlier release's interpreter can run this too.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import medoid
from bench.cluster import load, local_cluster
from bench.corpus import Corpus

_SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}


def last_machine() -> list[int]:
    """Its nodes' processes."""
    status = subprocess.run(
        [Path(sys.executable).with_name("medoid"), "status", "--json"], capture_output=True
    )
    nodes = [each for each in json.loads(status.stdout)["processes"] if each["role"] == "node"]
    return [each["pid"] for each in nodes if each["machine"] == nodes[-1]["machine"]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    sizes = {
        "nodes": 32,
        "machines": 8,
        "points": 6_400_000,
        "partitions": 32,
        "per-hour": 3_600,
        "seconds": 100,
    }
    for name, default in sizes.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--strike", choices=_SIGNALS, help="halfway through")
    options = parser.parse_args()
    with local_cluster(options.nodes, "--machines", options.machines):
        collection = medoid.Client().create_collection("c", dim=64, partitions=options.partitions)
        load("c", Corpus(options.points))
        collection.snapshot("v1")
        teams = [sys.executable, "-m", "bench.teams", "c@v1", f"--points={options.points}"]
        with subprocess.Popen(
            [*teams, f"--per-hour={options.per_hour}", f"--seconds={options.seconds}"]
        ) as run:
            victims = last_machine() if options.strike else []
            time.sleep(options.seconds / 2)
            try:
                for pid in victims:
                    os.kill(pid, _SIGNALS[options.strike])
                run.wait()
            finally:
                for pid in victims if options.strike == "pause" else ():
                    os.kill(pid, signal.SIGCONT)
    sys.exit(run.returncode)


if __name__ == "__main__":
    main()
