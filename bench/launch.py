"""Time the start of a large local cluster, and measure its idle nodes' memory.

python -m bench.launch --nodes 1000
"""

import argparse
import time

import psutil

from bench.cluster import local_cluster
from medoid.cli.status import look


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, default=1000)
    began = time.perf_counter()
    with local_cluster(parser.parse_args().nodes):
        print(f"up: {time.perf_counter() - began:.1f} s")
        time.sleep(5)
        nodes = [
            psutil.Process(each.pid).memory_full_info() for each in look().processes if each.role == "node"
        ]
        for kind in ("pss", "rss"):
            print(f"{kind} of a node: {sum(getattr(node, kind) for node in nodes) / len(nodes) / 1e6:.1f} MB")


if __name__ == "__main__":
    main()
