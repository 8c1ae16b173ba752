"""What the fault tests' loader expects of an import, on more folders than a short fault test draws."""

import random

import pytest

from medoid.pool import Pool
from medoid.readers.options import ReadOptions
from medoid.readers.planning import Earlier, plan_import
from tests.faults.loader import Loader, has_repeats, rows_due
from tests.faults.model import Shape
from tests.support.stores import write_points


@pytest.mark.parametrize("seed", range(16))
def test_the_loader_expects_the_rows_that_are_planned(tmp_path, seed):
    loader, rng = Loader(None, Shape("rows", "team", 11_000, 8, 2, traffic=0), tmp_path), random.Random(seed)
    files, known = {}, {}
    for turn in range(3):
        files |= (new := loader._draw_files(rng, files, may_overlap=seed >> turn & 1))
        for name, numbers in new.items():
            write_points(tmp_path / name, numbers, seed=rng.randrange(1 << 30))
        options = ReadOptions(as_given=has_repeats(files))
        with Pool(2) as pool:
            planned = plan_import([tmp_path], options, False, Earlier(known=known, skip_known=True), pool)
        rows = sum(shard.rows_kept for shard in planned.source.files)
        assert (rows, planned.known_files) == (rows_due(new, files), len(files) - len(new))
        known |= planned.marks
