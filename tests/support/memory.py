"""A cap on memory for fuzz tests."""

import resource
from contextlib import contextmanager


@contextmanager
def memory_cap(mib=512):
    """Fail if the process's peak memory rises by more than this."""
    before = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    yield
    assert resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before < mib * 1024
