"""Time fresh snapshots while rows arrive: python -m bench.fresh COLLECTION [--rate 2000]

The collection has whole numbers as IDs. The new rows and the snapshots are deleted afterwards.
"""

import argparse
import json
import secrets
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import medoid
from bench.corpus import Corpus

FIRST_ID, INSERTS_A_SECOND = 1 << 50, 10


def trickle(name: str, rate: int, stop: threading.Event) -> int:
    collection, rows, began = medoid.Client().collection(name), 0, time.monotonic()
    schema = collection.info.schema
    data = Corpus(10**8, schema.dim, secrets.randbits(16), schema.vector_type)
    while not stop.wait(max(began + rows / rate - time.monotonic(), 0)):
        ids = np.arange(rows, rows := rows + rate // INSERTS_A_SECOND)
        collection.insert(FIRST_ID + ids, data[ids])
    return rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("collection")
    parser.add_argument("--rate", type=int, default=2000, help="rows a second")
    parser.add_argument("--repeats", type=int, default=4)
    parser.add_argument("--pause", type=float, default=3, help="seconds before each snapshot")
    options = parser.parse_args()
    collection, stop = medoid.Client().collection(options.collection), threading.Event()
    before, seconds, began = collection.snapshot(), {"automatic": [], "named": []}, time.monotonic()
    with ThreadPoolExecutor(1) as pool:
        inserted = pool.submit(trickle, options.collection, options.rate, stop)
        try:
            for kind in [*seconds] * options.repeats:  # only a named one waits for its frame
                time.sleep(options.pause)
                name, started = f"fresh-{secrets.token_hex(4)}" if kind == "named" else None, time.monotonic()
                collection.snapshot(name)
                seconds[kind].append(round(time.monotonic() - started, 2))
                if name:
                    collection.delete_snapshot(name)
        finally:
            stop.set()
            rate = round(inserted.result() / (time.monotonic() - began))
            print(json.dumps(seconds | {"rows": before.rows, "rows_a_second": rate}), flush=True)
            collection.delete(FIRST_ID + np.arange(inserted.result()))
    if collection.snapshot().digest != before.digest:
        raise SystemExit("WRONG: the collection does not have the rows that it had")


if __name__ == "__main__":
    main()
