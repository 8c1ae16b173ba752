"""Jobs on machines that each have a box of their own, which `medoid up` never makes."""

import contextlib
from unittest import mock

import pytest

import medoid
from bench.corpus import Corpus
from tests.support import foreground
from tests.support.cluster import eventually
from tests.support.foreground import Machines
from tests.support.site import Site

ONE_CORE = "--cores", 1, "--memory"
AS_IF_LONG = """
import runpy
from medoid.coordinator.jobs import driver, placement
placement._LEVELLED_FROM *= 0
driver._TWIN_FROM *= 0
runpy.run_module("medoid", run_name="__main__")
"""
"""A coordinator that places short tasks as it would long ones."""


def start(machines, memories):
    with mock.patch.object(foreground, "MEDOID", [foreground.MEDOID[0], "-c", AS_IF_LONG]):
        machines.start("coordinator", 0)
    for i in range(3):
        machines.start("etcd", i)
    for i, memory in enumerate(memories):
        machines.start("node", i, *ONE_CORE, memory)
    site = Site(machines)
    site.run("status", "--wait", "--nodes", len(memories))
    return site


def load(site, rows, partitions):
    collection = site.client.create_collection("points", dim=64, partitions=partitions)
    for ids, vectors, _ in Corpus(rows).batches(50_000):
        collection.insert(ids, vectors)
    collection.snapshot("v1")
    return collection


def test_a_job_on_16_boxes_goes_on_while_machines_return_move_and_join(tmp_path):
    with Machines(tmp_path, count=17) as machines:
        site = start(machines, ["4G"] * 16)
        points = load(site, 300_000, partitions=14)
        request = {"k": 1_000, "snapshot": "v1", "merge_capacity": 50_000, "recompute": True}
        right = points.select(**request)
        with contextlib.ExitStack() as pauses:  # so that every change falls within one stage
            for i in range(2, 16):
                pauses.enter_context(site.paused(i))
            job = points.submit(**request)
            eventually(lambda: job.poll().waiting_for, what="the job to wait for a machine")
            machines.ports["node", 0] = machines.ports["coordinator", 16]  # which is unused
            site.restart(0, *ONE_CORE, "4G")
            with mock.patch.object(machines, "host", "localhost"):
                site.restart(1, *ONE_CORE, "4G")
            machines.start("node", 16, *ONE_CORE, "4G")
        again = job.wait()
        assert (again.ids, again.value) == (right.ids, right.value)
        site.run("status", "--wait", "--nodes", 17)
        assert points.select(**request).ids == right.ids
        assert not [process for process in machines.processes if "Traceback" in machines.log(*process)]


def test_a_leaf_that_outgrows_a_small_box_runs_on_a_large_one(tmp_path):
    options = {"objective": "coverage", "threshold": 0.9, "merge_capacity": 40_000}
    with Machines(tmp_path) as machines:
        site = start(machines, ["400M"] * 3)  # which the plan's estimate fits
        points = load(site, 200_000, partitions=2)
        job = points.submit(200, **options)
        with pytest.raises(medoid.TooLarge, match=r"the stage 'leaf' needs --memory .*largest has 0\.4G"):
            job.wait()
        machines.start("node", 3, *ONE_CORE, "4G")
        site.run("status", "--wait", "--nodes", 4)
        alone = medoid.select(Corpus(200_000)[:], 200, partitions=2, threads=2, **options)
        assert points.select(200, **options).ids == alone.ids
