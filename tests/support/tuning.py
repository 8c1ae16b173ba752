"""Other tuning numbers for a while, so that a small input takes the paths of a large one."""

from contextlib import contextmanager
from unittest import mock

from medoid.tree.tuning import TUNING


@contextmanager
def tuned(tuning, **numbers):
    """Changes the object itself, which many modules have imported."""
    assert numbers.keys() <= vars(tuning).keys()
    with mock.patch.dict(vars(tuning), numbers):
        yield


def with_small_challenges():
    """Over 2,500 rows then go by challengers."""
    sizes = {"first_rows": (96, 4096), "challengers": (8, 512), "challenged_rows": (250, 4096)}
    return tuned(TUNING, whole_rows=2500, challenged_share=1, spare_challengers=(8, 1024), **sizes)


def with_small_pools():
    """Over 3,000 rows in small partitions then go by pools."""
    return tuned(TUNING, whole_rows=3000, pool_rows=1500, pooled_leaf=2500)
