"""Keep a cluster busy while an operator works on it, and check that its users noticed nothing."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np

DIM = 8


def fill(client, name, rows=4000, seed=0, partitions=8):
    """A collection with a snapshot "v1"."""
    collection = client.create_collection(name, DIM, partitions=partitions)
    collection.insert(np.arange(rows), np.random.default_rng(seed).normal(size=(rows, DIM)).astype("f4"))
    collection.snapshot("v1")
    return collection


def answer(collection, snapshot="v1"):
    result = collection.select(k=20, snapshot=snapshot, recompute=True)
    return list(result.ids), result.value


@contextlib.contextmanager
def under_load(client):
    """During the block no call may fail, each job gives the same answer, and every insert is kept."""
    fixed, growing = fill(client, "fixed"), client.create_collection("growing", DIM, partitions=8)
    expected, stop = answer(fixed), threading.Event()

    def select():
        while not stop.wait(0.1):
            assert answer(fixed) == expected

    def insert():
        for start in itertools.count(0, 10):
            growing.insert(np.arange(start, start + 10), np.full((10, DIM), start + 1, "f4"))
            if start % 100 == 0:
                assert growing.snapshot().rows == start + 10
            if stop.wait(0.05):
                return start + 10

    with ThreadPoolExecutor() as pool:
        selecting, inserting = pool.submit(select), pool.submit(insert)
        try:
            yield
        finally:
            stop.set()
    selecting.result()
    assert answer(fixed) == expected
    assert growing.select(k=1).points == inserting.result()
