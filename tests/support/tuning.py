"""Other tuning numbers for a while, so that a small input takes the paths of a large one."""

from contextlib import contextmanager
from unittest import mock


@contextmanager
def tuned(tuning, **numbers):
    """Changes the object itself, which many modules have imported."""
    assert numbers.keys() <= vars(tuning).keys()
    with mock.patch.dict(vars(tuning), numbers):
        yield
