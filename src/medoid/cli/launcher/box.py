"""This machine's share of cores and memory, and the settings that every server process needs."""

import contextlib
import importlib
import math
import os
import resource
from pathlib import Path

import psutil

_CGROUP = Path("/sys/fs/cgroup")


def prepare_process() -> None:
    """Call before NumPy is imported: its BLAS would start a thread for every core in every process."""
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    # Arrow's own allocator keeps freed memory for each thread, and a node cannot give that back.
    os.environ["ARROW_DEFAULT_MEMORY_POOL"] = "system"
    # Arrow's own allocator keeps freed memory, which an idle node could not give back.
    os.environ.setdefault("ARROW_DEFAULT_MEMORY_POOL", "system")
    os.umask(0o077)
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def preload() -> None:
    """Import, before any fork, what each process would otherwise import during its first job."""
    for module in ("numpy.ma", "numpy.random", "lark", "dateutil.relativedelta", "encodings.idna"):
        with contextlib.suppress(ImportError):  # Arrow uses dateutil only if it is there
            importlib.import_module(module)
    importlib.import_module("medoid.rows.filters").columns_in("true")  # its parser takes 0.1 s to build


def default_cores() -> int:
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    with contextlib.suppress(OSError, ValueError):
        allowed, period = map(int, (_CGROUP / "cpu.max").read_text().split())
        cores = min(cores, math.ceil(allowed / period))
    return cores


def default_memory() -> int:
    """Half of the machine's memory: the rest is for the page cache and the processes themselves."""
    return _all_memory() // 2


def default_cache(memory: int) -> int:
    """For compute-only nodes whose tasks have that much. It takes the place of the page cache."""
    return max(min(memory, (_all_memory() - memory) // 2), 0)


def _all_memory() -> int:
    total: int = psutil.virtual_memory().total
    with contextlib.suppress(OSError, ValueError):
        total = min(total, int((_CGROUP / "memory.max").read_text()))
    return total
