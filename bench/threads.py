"""Times the command `medoid select --from` on more and more cores, from its start to its end.

python -m bench.threads --points 1000000 -k 1000 --cores 1 4 8 16 32
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from bench.corpus import Corpus


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--points", type=int, default=1_000_000)
    parser.add_argument("--dim", type=int, default=64)
    parser.add_argument("-k", type=int, default=1000)
    parser.add_argument("--cores", type=int, nargs="+", default=[1, 4, 8, 16, 32])
    options, usable = parser.parse_args(), sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as folder:
        np.save(path := Path(folder, "vectors.npy"), Corpus(options.points, options.dim)[:])
        command = [sys.executable, "-m", "medoid", "select", "--from", path, "-k", str(options.k), "--json"]
        for cores in options.cores:
            os.sched_setaffinity(0, usable[:cores])  # the command inherits this
            started = time.perf_counter()
            result = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)
            seconds, job = time.perf_counter() - started, result["seconds"]
            print(
                f"{len(usable[:cores])} cores: {seconds:.2f} s, job {job:.2f} s, value {result['value']:.0f}"
            )


if __name__ == "__main__":
    main()
