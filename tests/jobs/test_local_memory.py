"""When memory is short, a job in process uses the disk. If that does not do it is refused, not killed."""

import tempfile
from types import SimpleNamespace

import pyarrow as pa
import pytest

import medoid
from bench.corpus import Corpus
from medoid.errors import TooLarge
from medoid.jobs import local


def test_a_job_stops_with_the_cause_when_memory_runs_out(monkeypatch):
    free = iter([1 << 40] * 3)
    monkeypatch.setattr(
        local.psutil, "virtual_memory", lambda: SimpleNamespace(available=next(free, 1 << 20))
    )
    with pytest.raises(TooLarge, match="memory ran out in the stage 'leaf'"):
        medoid.select(Corpus(2000)[:], 10, partitions=4, threads=1)


@pytest.mark.parametrize("has_disk", [True, False])
def test_outputs_go_to_disk_when_memory_is_short(monkeypatch, tmp_path, has_disk):
    points, sizes = medoid.Points(Corpus(6000)[:], partitions=6, threads=2), []
    expected, on_disk = points.select(20, merge_capacity=3000), local._on_disk

    def watched(output):
        before = pa.total_allocated_bytes()
        moved = on_disk(output)
        assert moved.table.equals(output.table) and (moved is not output) == has_disk
        sizes.append((output.table.nbytes, pa.total_allocated_bytes() - before))
        return moved

    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path if has_disk else tmp_path / "missing"))
    monkeypatch.setattr(local.psutil, "virtual_memory", lambda: SimpleNamespace(available=1 << 20))
    for name, value in ("_LEAST_FREE", 0), ("_LEAST_ON_DISK", 100_000), ("_on_disk", watched):
        monkeypatch.setattr(local, name, value)
    result = points.select(20, merge_capacity=3000)
    assert (result.ids, result.gains) == (expected.ids, expected.gains)
    assert len(sizes) >= 3 and all(allocated < size / 10 for size, allocated in sizes)
    assert not list(tmp_path.iterdir())
