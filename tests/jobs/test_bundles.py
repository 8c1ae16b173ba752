"""However a job's tasks are bundled, added up and regrouped, it gives the bytes of the in-process mode."""

import random
from functools import partial
from types import SimpleNamespace

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from medoid.coordinator.jobs import bundling, hops
from medoid.coordinator.jobs.driver import Driver
from medoid.coordinator.jobs.placement import Fleet
from medoid.coordinator.jobs.state import Attempt, World
from medoid.jobs import bundles, local, plan
from medoid.jobs.dedup import borders, in_one
from medoid.jobs.kinds import KINDS
from medoid.jobs.score import scoring
from medoid.jobs.score.summary import RESULT_COLUMNS
from medoid.kernels import unread
from medoid.net.loops import running
from medoid.node.box.board import Board
from medoid.node.tasks import cache, runner
from medoid.protocol import grid
from medoid.protocol.files import FileRef, PartitionRef, Piece
from medoid.protocol.tasks import Order, Start, output_key, pack_relays, pack_rows
from medoid.rows.placement import Span
from medoid.rows.schema import VECTOR, to_matrix
from medoid.tree.tuning import TUNING
from tests.support.copies import with_small_regions
from tests.support.room import with_little_room
from tests.support.simulation import make_nodes
from tests.support.snapshot import Snapshot

PARTITIONS = 48
DATA = Snapshot(3000, PARTITIONS, id_type="string")
LISTS = {"given": range(0, 40), "exclude": range(30, 300)}
JOBS = {
    "direct": ("select", {"k": 5, "where": "row < 60", "columns": ("label",)}, {}),
    "region": ("select", {"k": 20, "merge_capacity": 600, "weight": "w"}, {}),
    "split regions": ("select", {"k": 8, "merge_capacity": 64}, {}),
    "hash": ("select", {"k": 10, "merge_capacity": 600, "routing": "hash", "where": "id > 'é/2'"}, {}),
    "lists": ("select", {"k": 10, "where": "label = 'label 1'", "objective": "rbf", "gamma": 0.1}, LISTS),
    "challengers": ("select", {"k": 3, "where": "row > 900"}, {"exclude": range(950), "given": [2999]}),
    "weighed challengers": ("select", {"k": 3, "where": "row > 900", "weight": "row"}, {}),
    "unfiltered challengers": ("select", {"k": 3, "weight": "w"}, LISTS),
    "extreme": ("select", {"k": 5, "objective": "rbf", "gamma": 1e-40}, {}),
    "default": ("select", {"k": 20, "objective": "rbf", "where": "row > 9"}, {}),
    "least gain": ("select", {"k": 40, "min_gain": 3.0, "merge_capacity": 600}, {}),
    "pieces": ("select", {"k": 9, "objective": "coverage", "threshold": 0.9, "merge_capacity": 1500}, {}),
    "avoid": ("select", {"k": 5, "avoid": "row < 9", "avoid_threshold": 0.9, "where": "row > 900"}, {}),
    "target": ("select", {"k": 5, "represent": "row < 500", "where": "row > 90"}, {}),
    "groups": ("select", {"k": 9, "balance": "label", "where": "row > 900"}, {}),
    "refresh": ("select", {"k": 60}, {}),
    "score": ("score", {"where": "row > 900", "columns": ("row",)}, {"ids": range(20)}),
    "describe": ("describe", {}, {}),
    "dedup": ("dedup", {"where": "row > 90"}, {}),
    "one region": ("dedup", {"where": "row > 90"}, {}),
    "downsample": ("downsample", {"where": "row > 90"}, {}),
    "match": ("match", {"where": "row > 90"}, {}),
    "ids": ("ids", {"where": "row > 900"}, {}),
}
OPTIONS = {"dedup": {"threshold": 0.9, "prefer": "w"}, "downsample": {"keep": 0.2}, "match": {"above": 0.8}}


async def on_one_node(job, tables, runs, folder, draw, reads):
    """With the real driver and runner. Now and then an output is lost."""
    (node,) = make_nodes(1, per_box=1).values()
    config = SimpleNamespace(**msgspec.structs.asdict(node) | {"memory": 1 << 34, "data_dir": folder})
    board = Board(folder, 1, config.memory)
    tasks = runner.Runner(config, SimpleNamespace(answers=lambda _: True), SimpleNamespace(shelf=None), board)

    def read(some, sieve):
        reads.extend(some)
        share = DATA.table[DATA.offsets[some.start] : DATA.offsets[some.stop]]
        return share.filter(sieve.marks(share.select(sieve.columns))) if sieve else share

    def stream(partition):
        share = read(range(partition, partition + 1), None)
        numbers, vectors = np.array(draw.sample(range(len(share)), len(share))), to_matrix(share[VECTOR])
        numbered = share.set_column(share.column_names.index(VECTOR), VECTOR, [numbers])
        return numbered, unread.Unread(numbers, vectors[np.argsort(numbers)].__getitem__, job.schema.dim)

    async def attachment(_, name):
        return tables[name]

    loader = SimpleNamespace(run=lambda work: work(read), stream=stream)
    tasks._loader, tasks._attachment = lambda *_: loader, attachment
    world = World(partial(Fleet, {node.name: node}), lambda _: True, lambda _: [node.name])

    def as_if_on_five(stage):
        return hops.Hops(stage, [3 * place % 5 for place in range(len(stage.tasks))], list(range(5)), "")

    driver = Driver(
        bundling.Bundler(partial(plan.next_stage, job), runs, as_if_on_five).next_stage, world, ""
    )
    ref = PartitionRef(index=0, rows=0, size=0, holders=(), epoch=0, schema=job.schema, pieces=())
    order = partial(
        Order,
        **dict.fromkeys(("job", "team", "digest"), "j"),
        algorithm=plan.ALGORITHM_VERSION,
        plan=msgspec.Raw(msgspec.msgpack.encode(job)),
        rows=pack_rows(job.rows),
        packed_relays=pack_relays(()),
        files={},
        keeper=None,
    )
    async with running(board.run()):
        for now in range(100_000):
            for each in driver.step(now / 10):
                if isinstance(each, Attempt):
                    share = None if each.task.partition is None else ref
                    start = Start(node.url, each.task, share, each.sources, 1, False)
                    start = msgspec.msgpack.decode(msgspec.msgpack.encode(start), type=Start)
                    driver.ended(each, await tasks.run(order(stage=each.stage), start, id), now / 10)
                    if not each.stage.endswith((".end", "root", "settle", "gather")) and draw.random() < 0.05:
                        tasks._cache._entries.pop(output_key("j", each.stage, each.task.index), None)
            if driver.finished:
                stages, _, reports = zip(*map(driver.result, range(driver.trace[-1].tasks)), strict=True)
                keys = (output_key("j", stage, index) for index, stage in enumerate(stages))
                return pa.concat_tables(tasks._cache.rows(key, "j") for key in keys), reports, driver.trace


@pytest.mark.parametrize("large", [False, True])
@pytest.mark.parametrize("name", JOBS)
async def test_a_job_gives_the_same_bytes_in_any_bundles(name, large, tmp_path, monkeypatch):
    monkeypatch.setattr(grid, "WIDE", 100 if name == "hash" else 4)
    monkeypatch.setattr(hops, "_MANY_SLICES", 1)
    monkeypatch.setattr(hops, "FAN_IN", 3)
    monkeypatch.setattr(bundling, "_LONGEST", 100)
    monkeypatch.setattr(bundling, "_BRIEF", 0)
    if large:  # a bundle is then read, and its output kept, in parts
        monkeypatch.setattr(bundles, "AT_ONCE", 2_000)
        monkeypatch.setattr(cache, "_FOR_BUCKETS", 0)
        monkeypatch.setattr(bundles, "_STREAMED_FROM", 0)
        monkeypatch.setattr(unread, "BLOCK_NUMBERS", 25 * DATA.job("describe").schema.dim)
    if name == "pieces":
        with_little_room(monkeypatch.setattr, 1500, is_routed=False)
    if name.endswith("challengers"):
        for field, size in {
            "whole_rows": 1000,
            "challenged_share": 1,
            "first_rows": (96, 900),
            "challengers": (8, 100),
        }.items():
            monkeypatch.setitem(vars(TUNING), field, size)
    if name == "one region":
        monkeypatch.setattr(borders, "may_do_without", lambda *_: True)
        monkeypatch.setattr(borders, "cost_too_much", lambda *_: True)
        monkeypatch.setattr(in_one, "BLOCK_BYTES", 40_000)
    (kind, request, lists), draw = JOBS[name], random.Random(f"{name} {large}")
    job = DATA.job(kind, **request)
    tables = {each: DATA.id_list([DATA.ids[row] for row in rows]) for each, rows in lists.items()}
    with_small_regions(monkeypatch.setattr)
    if name == "match":
        tables["against-0"] = DATA.table[:50].select(["$id", "$vector"])
    if name == "refresh":
        earlier = local.run(job, DATA.share, {"frame": local.frame_of(job, DATA.share, 1, None)}, 1)
        tables["refresh"] = earlier.table.select(RESULT_COLUMNS)
    job = msgspec.structs.replace(
        job, options=OPTIONS.get(kind, {}), attachments={n: len(tables[n]) for n in tables}
    )
    tables["frame"] = local.frame_of(job, DATA.share, 1, None)
    right = local.run(job, DATA.share, tables, 1)

    runs = bundling.Runs(draw.sample([1, 2, 3, 5, 7, 11, 19], 7), 16 if large else 1)
    table, reports, trace = await on_one_node(job, tables, runs, tmp_path, draw, reads := [])
    figures = KINDS[kind].figures
    report = msgspec.msgpack.encode(figures(job, reports)) if figures else reports[0]
    assert (table, report) == (right.table, right.report)
    assert all(stage.done == stage.tasks for stage in trace)
    assert "link.2" not in [stage.name for stage in trace]  # two stages share the first
    assert max(stage.tasks for stage in trace) >= PARTITIONS
    if name == "direct" and not large:  # its filter is narrow
        assert sorted(reads) == list(range(PARTITIONS))
    if name == "challengers":
        assert {"sample.more", "challenge.1"} <= {stage.name for stage in trace}
    if name == "weighed challengers":
        assert {"weigh", "challenge"} <= {stage.name for stage in trace}
    if name == "refresh":
        assert {"recall", "contest"} <= {stage.name for stage in trace}
        assert bundles.is_streamed(job, plan.next_stage(job, {}).tasks[0]) == large
    if name in ("direct", "region"):
        assert {"leaf.1", "score.1"} <= {stage.name for stage in trace}


@pytest.mark.parametrize("where", [None, "row > 9"])
@pytest.mark.parametrize("dim", [64, 768])
def test_many_picks_are_scored_on_many_small_partitions_in_few_scans(dim, where):
    job = DATA.job("select", k=50_000, where=where)
    rows = (200_000 if where else 150,) * 10_000
    job = msgspec.structs.replace(job, rows=rows, schema=msgspec.structs.replace(job.schema, dim=dim))
    plan = partial(scoring.next_stage, job, round=scoring.Round(1_500_000, 50_000), pulls=())
    stage = bundling.Bundler(plan, bundling.Runs([10_000], 4), None).next_stage({})
    assert len(stage.tasks) < 250 and stage.tasks[0].batch > 20_000


def test_a_bundle_may_span_the_tablets_of_the_same_holders_up_to_a_number_of_files():
    def partition(index, holders, tablet):
        files = tuple(FileRef(f"{tablet}-{each}", 1, "", ()) for each in range(50))
        pieces = (Piece(files, Span.of(index, 9)),)
        return PartitionRef(index=index, rows=1, size=1, holders=holders, epoch=1, schema=None, pieces=pieces)

    partitions = list(map(partition, range(9), "aaaaaabba", "ppqqqrstu"))
    assert bundling.Runs.of(partitions, 1).lengths == [5, 1, 2, 1]
