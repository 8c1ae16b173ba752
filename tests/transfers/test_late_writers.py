"""Each step of an export may stop half-way, be taken twice, or come after another export has the place."""

import os

import pyarrow.parquet as pq
import pytest

import medoid
from medoid.exporting.folder import Folder
from tests.client.helpers import refusal
from tests.support.exports import Steps


@pytest.fixture
def steps(tmp_path):
    return lambda seed: Steps(lambda contents: Folder(str(tmp_path), contents, lambda _: None), seed)


@pytest.mark.parametrize("seed", [0, 1])
def test_a_writer_that_wakes_after_the_end_changes_nothing(steps, tmp_path, seed):
    late, other = steps(0), steps(seed)
    late.destination.begin()
    if seed:
        with pytest.raises(medoid.Conflict, match="replaced"):
            late.write(meanwhile=other.run)
        for step in late.destination.begin, late.write, late.destination.publish:
            with pytest.raises(medoid.Conflict):
                step()
    else:
        late.write(meanwhile=other.run)
        late.run()
    assert len(os.listdir(tmp_path)) == 3 and other.is_in(pq.read_table(tmp_path))


def test_a_writer_that_wakes_in_another_export_adds_nothing_to_it(steps, tmp_path):
    late, other = steps(0), steps(1)
    late.destination.begin()
    with pytest.raises(medoid.Conflict):
        late.write(meanwhile=lambda: (other.destination.begin(), other.write()))
    with pytest.raises(medoid.Conflict):
        late.destination.publish()
    other.destination.publish()
    assert other.is_in(pq.read_table(tmp_path))


def test_a_folder_that_is_half_published_cannot_be_read(steps, tmp_path, monkeypatch):
    export, replace = steps(0), os.replace

    def dying(*names, **folders):
        if any(tmp_path.glob("part-*")):
            raise KeyboardInterrupt
        replace(*names, **folders)

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(os, "replace", dying)
        export.run()
    with pytest.raises(ValueError, match="UNFINISHED"):
        pq.read_table(tmp_path)
    assert "the export is unfinished" in refusal("select", "--from", tmp_path, "-k", 1)
    assert export.run().resumed == len(export.rows)
    assert len(os.listdir(tmp_path)) == 3 and export.is_in(pq.read_table(tmp_path))


@pytest.mark.parametrize("seed", [0, 1])
def test_a_node_that_begins_late_takes_over_no_later_run(tmp_path, seed):
    def of(run, seed):
        return Steps(lambda contents: Folder(str(tmp_path), contents, None, run, "earlier".__eq__), seed)

    of("earlier", 2).destination.begin()
    late, later = of("late", 0), of("later", seed)
    later.write(later.destination.begin())
    with pytest.raises(medoid.Conflict, match="another export is writing"):
        late.destination.begin()
    assert later.destination.holder() == "later"
    later.destination.publish()
    assert len(os.listdir(tmp_path)) == 3 and later.is_in(pq.read_table(tmp_path))
