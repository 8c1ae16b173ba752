"""A suite that is run in parts must report every job once, and say which are missing."""

import json
from dataclasses import replace

import pytest

from bench import quality
from bench.harness import gaps, store, suite

DATA = next(data for data in suite.DATA_SETS if data.name == "uniform/5")
CASES = [suite.Case(DATA, objective, k) for objective in suite.OBJECTIVES for k in DATA.ks]


def test_parts_merge_into_the_whole(tmp_path, capsys):
    paths = [tmp_path / f"{i}.json" for i in range(4)]
    for i, path in enumerate(paths):
        part = quality.part_of(CASES, f"{i}/4")
        path.write_text(json.dumps([{"data": DATA.name, "label": case.label} for case in part]))
    assert sum(len(json.loads(path.read_text())) for path in paths) == len(CASES)
    assert [row["label"] for row in quality.read_parts(paths, CASES)] == [case.label for case in CASES]
    assert "MISSING" not in capsys.readouterr().out
    quality.read_parts(paths[1:], CASES)
    assert "MISSING from the parts: 3 jobs" in capsys.readouterr().out


def test_a_gap_is_measured_only_on_the_yardsticks_own_data():
    mark, label = store.fingerprint(DATA.load()), CASES[0].label
    values = store.stored(DATA.name, mark)[label]
    runs = {"region": {"value": (3 * values["greedy"] + values["random"]) / 4}}
    row = {"data": DATA.name, "fingerprint": mark, "label": label, "runs": runs}
    assert gaps.closed(row)["gap_closed"]["region"] == pytest.approx(0.75)
    other = store.fingerprint(replace(DATA, step=6).load())
    assert gaps.closed(row | {"fingerprint": other})["gap_closed"] == {}
