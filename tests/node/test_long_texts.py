"""Every task of every kind of job has set aside the memory that its long IDs and texts take."""

import threading

import numpy as np
import pyarrow as pa
import pytest

from medoid.errors import TooLarge
from medoid.node.tasks import runner
from medoid.node.tasks.texts import excess_text

pytestmark = pytest.mark.simulated

ROWS, WIDTH, SLACK = 16_000, 4096, 16 << 20
COVERAGE = {"objective": "coverage", "threshold": 0.9}
JOBS = {
    "few picks": lambda points, _: points.select(20),
    "many picks": lambda points, _: points.select(ROWS // 2),
    "columns": lambda points, _: points.select(ROWS // 2, columns=["text"]),
    "target": lambda points, _: points.select(50, represent="side = 0", candidates="side = 1"),
    "given": lambda points, _: points.select(50, given_where="side = 0"),
    "least gain": lambda points, _: points.select(50, min_gain=0.01),
    "groups": lambda points, _: points.select(50, balance="text"),
    "groups of many picks": lambda points, _: points.select(ROWS // 2, stratify="text"),
    "groups with ties": lambda points, _: points.select(400, balance="text", **COVERAGE),
    "groups with a least gain": lambda points, _: points.select(50, balance="text", min_gain=0.01),
    "score": lambda points, ids: points.score(ids[::2], balance="text"),
    "dedup": lambda points, _: points.dedup(0.99),
    "downsample": lambda points, _: points.downsample(ROWS // 100),
}
_POOLS = []  # each must outlast its buffers


def load(cluster, name, id_width, text_width, rows=ROWS):
    points = cluster.client().create_collection(name, 4, id_type="string", partitions=16)
    ids, places = [str(row).rjust(id_width, "x") for row in range(rows)], np.arange(rows)
    texts = [str(row % 10) * text_width for row in range(rows)]
    points.insert(ids, np.random.default_rng(0).normal(size=(rows, 4)), text=texts, side=places % 2)
    return points, ids


@pytest.fixture(scope="module", params=[(WIDTH, 1), (8, WIDTH)], ids=["long IDs", "long texts"])
def loaded(cluster, request):
    return load(cluster, f"width-{request.param[0]}", *request.param)


@pytest.fixture
def lacking(world, monkeypatch):
    """For each stage, the most by which a task's tables have passed what was set aside for it."""
    found, turns, usual, one_at_a_time = {}, {}, pa.default_memory_pool(), threading.Lock()

    def compute(self, key, order, start, inputs, *rest, real=runner.Runner._compute):
        turns[inputs.grow] = rest[-2]
        return real(self, key, order, start, inputs, *rest)

    def run_task(job, stage, task, inputs, real=runner.run_task):
        _POOLS.append(pool := pa.proxy_memory_pool(usual))
        with one_at_a_time:
            pa.set_memory_pool(pool)
            try:
                output = real(job, stage, task, inputs)
            finally:
                pa.set_memory_pool(usual)
        whole = (pull for pulls in inputs.pulled.values() for pull in pulls if isinstance(pull, list))
        held = sum(table.nbytes for pull in whole for table in pull) + pool.max_memory()
        if (excess := held - turns[inputs.grow].memory) > SLACK:
            found[stage] = max(found.get(stage, 0), excess >> 20)
        return output

    with world.everywhere():
        monkeypatch.setattr(runner.Runner, "_compute", compute)
        monkeypatch.setattr(runner, "run_task", run_task)
    yield found
    assert turns


@pytest.mark.parametrize("kind", JOBS)
def test_a_task_has_room_for_its_texts(loaded, lacking, kind):
    JOBS[kind](*loaded)
    assert not lacking


def test_a_few_rows_need_little_however_long_their_groups_names_are(cluster, lacking):
    points, _ = load(cluster, "few", 1, 100_000, rows=20)
    assert len(points.select(10, balance="text").ids) == 10
    assert not lacking


def test_a_root_is_refused_if_no_box_can_hold_the_ids_of_its_candidates(start_cluster):
    cluster = start_cluster(nodes=3, coordinators=1, memory="300M")
    points, ids = load(cluster, "long", WIDTH, 1, rows=40_000)
    with pytest.raises(TooLarge, match="needs --memory"):
        points.select(20)
    assert points.select(1, where=f"id = '{ids[0]}'").ids == ids[:1]


def test_only_the_rows_of_a_slice_count_wherever_their_texts_lie():
    texts = pa.array(["x" * 1040] * 10, pa.large_string())
    nested = pa.LargeListArray.from_arrays([0, 4, 10], pa.StructArray.from_arrays([texts], ["id"]))
    tables = [pa.table({"id": texts})[:3], pa.table({"rows": nested})[1:], pa.table({"short": ["a"]})]
    assert excess_text(tables) == 9 * 1000
