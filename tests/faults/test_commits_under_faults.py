"""Imports overlap on a simulated cluster, whose processes fail at moments that real faults seldom hit."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.faults import model
from tests.faults.check_rows import check_rows
from tests.faults.draws import draw_numbers
from tests.faults.history import Recorder, read_history
from tests.faults.rivals import Importer
from tests.faults.user import JOB_LIMIT, Access

pytestmark = pytest.mark.simulated

SHAPE = model.Shape("contested", "team", 2_500, 4, 1, traffic=0, split_at=700)


def strike(cluster, world, rng):
    target = rng.choice(cluster.slots(rng.choice(["coordinator", "coordinator", "node"]))).name
    begin, end = rng.choice(
        [
            (cluster.kill, cluster.start),
            (cluster.pause, cluster.resume),
            (lambda name: world.cut(cluster.slots(name)), lambda _: world.heal()),
        ]
    )
    begin(target)
    time.sleep(rng.choice([0.1, 1, 4, 12]))
    end(target)
    time.sleep(rng.uniform(1, 4))


@pytest.mark.parametrize(("seed", "importers", "faults"), [(0, 3, 5), (1, 3, 5), (2, 25, 1)])
def test_one_order_of_starts_explains_every_snapshot(cluster, world, tmp_path, seed, importers, faults):
    def importing(rng):
        user.import_once(rng, folder, next(names))

    def writing(rng):
        rng.choice([user.insert, user.delete])(draw_numbers(rng, SHAPE))

    def reading(_):
        user.export(user.snapshot()["snapshot"])

    def repeat(step, number):
        rng = random.Random(f"{seed} {number}")
        while not ended.wait(rng.expovariate(1)):
            step(rng)

    (folder := tmp_path / "files").mkdir()
    access, names, ended = Access(cluster.urls, cluster.token), itertools.count(), threading.Event()
    access.admit(SHAPE.team, "write")
    access.allow(folder.as_uri(), SHAPE.team)
    user = Importer(recorder := Recorder(tmp_path / "history"), SHAPE, access, SHAPE.team, JOB_LIMIT)
    user.create()
    user.insert(list(range(100)))
    steps, rng = [importing] * importers + [writing, writing, reading], random.Random(seed)
    with ThreadPoolExecutor(len(steps)) as pool:
        lives = pool.map(repeat, steps, itertools.count())
        try:
            for _ in range(faults):
                time.sleep(rng.uniform(0, 2))
                strike(cluster, world, rng)
        finally:
            ended.set()
    list(lives)
    reading(None)
    recorder.close()

    ops = read_history(tmp_path / "history")
    assert not [op["message"] for op in ops if "error" in op]
    exports = {op["snapshot"]: op for op in ops if op["kind"] == "export"}
    takings = [(op, exports[op["snapshot"]]) for op in ops if op["kind"] == "snapshot"]
    writes = [op for op in ops if op["kind"] in ("insert", "delete")]
    assert not [complaint for _, complaint in check_rows(writes, takings)]
    assert sum(op["kind"] == "import" for op in ops) >= importers and not user.collection.imports()
